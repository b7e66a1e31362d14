# `light` passed a node that lacked the remembered block

**Found by** a tester who followed up others' leads. One of two named nodes was cut off, 20 blocks before the block in `--state`, and `light` exited with 0.

**Cause.** It looked for the remembered block only in the newest history.

**Fix.** Each node that answers must have reached that block, or `light` fails with `catching_up` and names it. It gets 3 s for that, since the last run may have taken the block from another node a moment ago.
A node that does not answer is still only a warning. Python has no such call.

**Test.** `light_fails_if_any_named_node_lacks_the_block_that_it_remembered`.
