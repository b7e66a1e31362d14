# Nodes that fetch the same skipped epoch call their archive damaged

**Found by** a tester of [the fetch of skipped bodies](skipped-bodies-miss-the-archive.md), in 3 of 7 runs with three new pruning nodes on one empty archive. They logged `replacing a damaged object` for an epoch's table, and once `archive_damage_total` rose. Every audit passed.

**Cause.** `stagger_blocks` delays only new epochs, and a retry of a gap uploads an epoch that is half fetched. So two nodes can write overlapping parts at once, and find the same body in different places. `Bucket::ensure` takes the other's table for damage, though both are right.
The test shows that with two writers. That the nodes met this very race is inferred.

**Open.** It was found just before the release, and no fix was tried. Keeping any table with a right checksum would not do, since a repair moves bodies. A node would have to read the bodies by the other's table before it lets that stand.

**Test.** `known_limit_writers_that_race_with_different_pieces_of_an_epoch_see_no_damage`. The rise of the counter has none.

**Ended** after 0.3, by [the new layout and the reconciler](../archive-reconciler.md). Writers with different pieces now write different names. The test is `nodes_that_each_fetch_one_skipped_epoch_see_no_damage`.
