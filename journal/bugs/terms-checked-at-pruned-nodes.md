# Open terms could not be checked at nodes that prune

**Found by** a tester who let a member default, had the node prune its blocks, and then checked the terms.

**How it showed.** Python's `check_terms` failed with `pruned` even once all holds were in place, while the command line said `ready`.

**Cause.** Python looked for each hold in its payer's whole statement.

**Fix.** It asks the log first, which outlasts the blocks.

**What is left.** The log proves no absence. So every client still fails with `pruned` if a hold is missing and its payer has sent any order in a pruned block, or if a hold has ended in one. Python fails even if that payer has only received money.
Settling needs no statement, and a rejected attempt names the leg that lacks its hold.
Taking the nodes' word for `missing` was rejected: lying nodes could then show settled terms as `waiting`, and have them drawn up and paid again.

**Tests.** `test_a_check_of_terms_finds_holds_whose_blocks_are_pruned`, `test_known_limit_a_check_of_terms_names_a_defaulter_whose_statement_is_pruned`.
