# `restore` did not read back the bodies that wait for a keeper

**Found by** a tester of `restore` and pruning. A node with `body_blocks` and no keeper held every body, one of them rotten. `restore` said `bodies_from: 1` and left it so.

**Cause.** It read back only what the retention keeps, but reported all that the store lists.

**Fix.** It reads back every epoch of which the node holds any body. One below the retention is filled from the archive if it has a hole.

**Cost.** `restore` also reads the node's backlog of pruning.

**Test.** `a_rotten_body_that_waits_for_a_keeper_is_restored`.
