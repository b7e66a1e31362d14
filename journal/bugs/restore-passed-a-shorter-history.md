# `restore` succeeded with an archive of another history

**Found by** a tester of archives.

**How it showed.** The node was epochs ahead of that archive. Nothing was taken, and the exit status was 0.

**Cause.** The walk starts at the node's open epoch, so it compared nothing.

**Fix.** The archive's last epoch is compared with the node's. If they differ, `restore` mends what it can and then fails.

**Test.** `another_history_that_ends_below_the_nodes_is_named`.
