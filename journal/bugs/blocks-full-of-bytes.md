# Blocks that were full by their bytes did not count as full

**Found by** a tester of the network under load. With blocks of 1 MiB and a flood of lattice payments, healthy nodes answered other clients `undecided`, and a follower answered `stalled` for seconds. Nothing was lost.

**Cause.** `BlockShare::adapt` measured outcomes and openings, but not bytes. So when batches found no room and expired, a node took that for peers that do not hear it.

**Fix.** A block also counts as full if it has no room for one more batch. The admission window stays as it was.

**Tried and dropped.** Shrinking the window after such a block, as for the other measures. Waits were shorter, but blocks of plain lattice payments held a quarter less, and light clients met `busy` more often.

These are single runs of 30 s on a busy machine, with a flood of joint lattice payments beside twelve light clients:

| Validators | | `undecided` or `stalled` | `busy` | Longest wait, in blocks | Payments of the flood |
|---|---|---|---|---|---|
| 10 | Before | 3 | 1 | 10 | 2,573 |
| 10 | With the fix | 0 | 0 | 8 | 2,589 |
| 10 | With a smaller window too | 0 | 13 | 5 | 1,979 |
| 20 | Before | 103 | 5 | 13 | 2,641 |
| 20 | With the fix | 0 | 13 | 8 | 2,670 |
| 20 | With a smaller window too | 0 | 52 | 5 | 2,281 |

Light clients met `busy` only at a node that was itself flooded.

**Cost.** While blocks are full by their bytes, a node that is really unheard hands its transfers back only at their timeout, as with other full blocks.

**Test.** `a_block_with_no_room_for_another_batch_counts_as_full`.
