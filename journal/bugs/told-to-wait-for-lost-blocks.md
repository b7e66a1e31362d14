# Operators were told to wait for blocks that were gone

**Found by** a tester of operators' tools.

**How it showed.** Every node lost `data/` and was restored from the archive, beside a signer whose guard had later votes. Each said only `catching up`, for good, and the runbook said to wait.

**Cause.** A node never signs below its last vote. That is right, but nothing named the vote.

**Fix.** The node's reason names the height, and the runbook has the way on.

**What has no fix.** The halt itself. Those blocks were committed, so any way on is a fork. The tester's script wants `resume` to end it. I left that out, since `resume` may be harmless where votes are unknown, but here the fork is certain.

**Test.** `a_node_that_has_voted_on_blocks_that_nobody_has_says_so`.
