# A halt in which all vote named no cause

**Found by** a tester of the core.

**How it showed.** All active nodes died together, with signers 40 ms away. About one time in four their standbys took over and nothing committed. `status` said that 4 of 4 vote with one to spare, and the guide began from a missing validator. An operator who rebuilt the dead machines would have destroyed the only copies of the block.

**Cause.** The signers held votes on a block of the open height that only the dead nodes had. That halt [has no fix](../forgetting-votes.md#halts-that-have-no-fix). A node reports votes on blocks that it lacks only from two heights above its own.

**Fix.** In a halt in which a quorum votes, `keyturn status` names this cause and its remedy, and so does the guide.

**What is left.** The command goes by the weights alone, and so names a likely cause. The node does not say which block it lacks, and `/v1/network` and the page list nobody.

**Test.** `a_halt_in_which_a_quorum_votes_says_to_start_the_nodes_that_are_down`.
