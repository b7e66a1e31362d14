# A restore that was stopped looked like damage

**Found by** a tester of custody, who killed `restore` and started the node. It said `damaged file` of bodies that it never had.

**Cause.** `restore` took the newest bodies first. A node takes a hole below the highest body that it has synced for a loss.

**Fix.** The epochs from the snapshot's on come first, in rising order. The older ones follow, newest first.

**Cost.** None.

**Test.** `a_restore_that_stops_among_the_bodies_leaves_nothing_that_looks_damaged`.
