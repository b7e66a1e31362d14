# `checkpoint prove` failed through a node of release 0.1

**Found by** a tester of banks' tools.

**Cause.** Such a node gives only handovers, so the machine's anchor is a header below the checkpoint. The next run asked for a hash path from the checkpoint's block up to that lower one.

**Fix.** If a block needs a path and no trusted header is above it, the client first verifies the node's tip.

**Test.** `a_checkpoint_proves_a_block_though_the_anchor_came_from_a_node_of_release_0_1`.
