# An honest lane was shut out while blocks were late

**Found by** reading the code for the cause of six late payments in [a fault run](../fault-runs.md#sixteen-validators-on-too-few-cores), and then by a simulator story. That run's record is gone, so it is not proved to be the same bug.

**Cause.** A lane whose batches had to be pulled is distrusted for 32 blocks, which can befall an honest validator. A leader then names its batch only once over half of the weight has said that it holds that.
If blocks took longer than the block time, that word seldom came. The lane's node then handed its payments back, and refused new ones.

**Fix.** There were three gaps. Each of 12 stories has seven validators, of which none or two are down, and votes that are up to 700 ms late. It pays once a block at a distrusted lane, with no resend.
Each row includes those above it, since the third needs the second.

| Change | Of 288 payments, in no block |
|---|---|
| None | 237 |
| A tick for the open block tells the leader, also if the lane has already cut for that block | 133 |
| A leader keeps word for the block after its open one. It dropped that of all who had committed before it | 19 |
| A cut that goes ahead tells the next block's likely leader. One that committed before most peers had heard too few | 0, and none waited over three blocks |

**A fourth gap** showed when marks changed the story's random draws. Only the nodes that distrust a lane tell of its new batches, and the lane never distrusts itself. With two of seven down, one more node that trusted it left the leader a word short.
A payment then missed five blocks in a row, in 3 of 48 runs. The lane now counts as a holder of its own batch, which it could have said anyway, and none of 49 runs had that.
The first guess was that the word came too late. Sending it with each commit vote changed nothing: 3 of 49.

**Cost.** A few more small messages to one leader for each late block, and only while a batch is old or of a distrusted lane. The message is unchanged, and release 0.3 ignores one for a later height.

**Wrong guess.** Three of the six payments came just after a power cut of all, so the suspect was a node that takes payments before it has its links. In 18 stories of that with 16 validators, none waited over four blocks.

**Test.** `a_distrusted_lane_gets_in_though_every_block_is_late`.
