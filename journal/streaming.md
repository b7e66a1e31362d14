# Streaming and pooling batches

This describes release 0.2. [broadcast.md](broadcast.md) has what replaced much of it.

**Problem.** In release 0.1 every lane sent one batch at the cut. So all of a block's transfers were received and verified
between the cut and the proposal, while the core had been idle for the 250 ms before. And 150 batches are 149 more messages in and out
for each node, at [125 µs each](timeline.md).

## Options

From `keyturn-lab predict` at `e0df8d4`: 150 validators, hybrid votes, 3,000 Ed25519 transfers/s, no faults, one run each.

| Design | Batch messages a node a block | Node's CPU, ms a block | Decided, ms after due | p99 wait, ms |
|---|---|---|---|---|
| One burst from every lane | 148 | 75.6 | 239 | 935 |
| One burst, pooled on a few carriers | 19 | 69.7 | 225 | 1,064 |
| **Pooled, with an earlier flush** | 65 | 75.7 | 228 | 939 |

Pooling alone saves the most, but a transfer that is lent just before the only flush has a hop more in which to miss its block.
An earlier flush carries most transfers in good time, and lets the margins before the cut be halved. The three designs are
settings of `mempool/plan.rs` at that commit: `LEAST_CARRIERS` above the committee's size, and `MAX_EARLY_FLUSHES` at 0.

The simulator thus promised little for small transfers. On 150 machines the whole change, with the ledger's savings, gave this p99, in ms:

| | Release 0.1 | Streaming and pooling |
|---|---|---|
| Calm, 3,000/s | 865 to 970 | 851 to 941 |
| 10,000/s | 1,474 | 1,056 |
| 15,000/s | 1,907 | 1,496 to 2,092 |
| Lattice accounts, 1,500/s | 1,500 to 1,600 | 1,172 to 1,341 |
| Lattice accounts, 3,000/s | 4,700 to 8,000 | Saturated: about a tenth of the run's transfers gave up after 2 s of "busy" |

## Lattice accounts at 3,000/s

At 2,000/s the leader's draft left 100 to 200 ms late, and the others needed only 10 ms more to execute it. So everyone had a backlog of
verification at the due time. Flushes wait until the last block is stored, so a late block makes the next one's flushes late. That
looked like the cause. Three settings then ran on the same machines, with classical votes and one seed:

| p99, ms | Calm | Lattice 1,500/s | 2,000/s | 3,000/s | Ed25519 10,000/s | 15,000/s | 20,000/s |
|---|---|---|---|---|---|---|---|
| Flushes wait for the last block | 893 | 1,341 | 2,932 | Saturated | 1,061 | 1,496 | Not run |
| Under a heavy load they go ahead | 890 | 1,399 | 1,946 | Saturated | 1,053 | 2,041 | 2,626 |
| The same, earlier (headroom 8 for 3), with more patience for late votes | 852 | 1,333 | 2,070 | Saturated | 1,159 | 1,594 | Saturated |

**The guess was wrong**: going ahead did not move the point of saturation, so it was left out. It is one condition on `must_wait` in
`replica/batch_timer.rs`. The third row's calm gain is mostly the patience (859 ms alone, and 879 for the headroom alone), and
[that has a price](health.md#how-late-is-late). So the first row stands. The third is commit `b01eb66`, without going ahead.

The node itself takes only about 120 ms of processor time a block over those runs. A machine also sends and receives 5 MB a block at 3,000/s through
a tunnel on the same core, and its host withheld up to a fifth of that core. That the machine is full is an inference: the next step is
a profile of the whole machine at 3,000/s, and not of the node alone.

## What failed

- Flushes that ran ahead during the votes delayed votes and receipts, since one core reads them all (`4212ce0`).
- Nodes that lacked a batch all pulled it from the leader at once, which was the one node with no time for that.
- Loans from limping nodes jammed one carrier. [Health](health.md#what-failed) has that story.
