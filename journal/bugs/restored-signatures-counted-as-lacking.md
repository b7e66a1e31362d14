# Signatures that came back still counted as lacking, and were then pruned with no keeper

**Found by** a tester of `restore` and pruning. After `restore` had put signatures back, the gap stayed. With `body_blocks`, the node then deleted them on the word of a peer that kept only unsigned bodies.

**Cause.** A start trusts `unsigned.cache` for the epochs that `bodies.cache` lists as whole. Only the upkeep saved the former, so it was stale after `restore`, or after a kill during a backfill.
The check of an epoch's first frame did not help, since signed frames are appended after the unsigned ones.

**Fix.** An epoch is taken out of `bodies.cache`, durably, before any of its bodies gains or loses its signatures. A start then looks into its file. The upkeep lists it again once the change is synced and saved.
With no `unsigned.cache`, a start also looks into each epoch that begins unsigned. It does the same if such a file has changed since `bodies.cache`, as one has that an operator put back.
A save at the end of `restore` would not have covered a kill.

**Cost.** A small synced write before an epoch's signatures come back. With no `unsigned.cache`, as after an upgrade from a release that kept none, or in a copied home, one start walks the frames of every epoch without signatures.

**Tests.** `a_file_that_is_put_back_counts_as_signed_even_if_it_begins_unsigned` and `signatures_that_came_back_count_after_a_stop_with_no_upkeep_or_a_lost_cache`.
