# A slip in the settings deleted history unasked

**Found by** a tester of history and a tester of operators' tools.

**How it showed.** A node of release 0.2 had kept all bodies, and its first start on a later one had `body_blocks`. Or a node whose archive was away was restarted without its `archive` line. Both pruned within seconds.

**Cause.** With no record, the new `body_blocks` was taken for the old one. The record did not say that there had been an archive.

**Fix.** With no record, a setting counts as new if the disk holds more than an epoch that it would have pruned, or still holds block 1 of a chain that is longer than the setting. `keeper.record` says who had to hold what was pruned, and
a start that prunes with a less sure keeper needs `--accept-retention`. It is a second file, so that the last release still reads the first.

**Test.** `a_first_start_or_a_less_sure_keeper_deletes_nothing_unasked`.

**Cost.** A node of 0.2 that has had `body_blocks` but has not pruned yet looks like one that keeps all, and must be confirmed once.
