# The option for pruned references covered later holes too

**Found by** a tester who paused a gateway while another copy paid and the node pruned. If it had been started with `--allow-pruned-references`, it skipped that payment and paid its retry. Without the option it refused every payment, and said that it was ready.

**Cause.** The option held for the life of the process, and so did the mark that the index was built.

**Fix.** In both languages, the option lapses once the account's index has reached the newest block. A later hole takes the gateway's readiness away.

**Tests.** `a_gateway_skips_only_what_was_pruned_at_its_start_and_is_not_ready_with_a_later_hole`, `test_the_index_has_the_first_kept_block_and_skips_only_what_was_pruned_at_first`.
