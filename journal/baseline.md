# The baseline

The baseline is commit `3809cb6`: the first that ran the whole job, before any work on speed.

## Its figures

`keyturn-lab bench migration --seconds 120`, with 150 validators and 3,000 transfers/s, alone on a 32-core AMD
EPYC machine without AVX-512. One run a row.

| Run | Blocks/s | p99 wait | Longest gap | CPU ms a validator a block | MB sent a validator a block | Peak MB a node | Lost |
|---|---|---|---|---|---|---|---|
| `--no-waves` | 1.23 | 13.1 s | 2.2 s | 161 | 1.10 | 104 | 0 |
| With waves | 0.91 | 19.7 s | 8.0 s | 196 | 2.11 | 186 | 0 |

It lost nothing and passed the audit, but **it did not hold two blocks a second** on that machine, which allows
107 ms of CPU a validator a block. It did with 100 validators.

## What the profile showed

The bare exchange had needed 37 ms, so the guess was that the product would fit with room to spare. That
exchange verified no transfers. In the product, the thread that verifies and executes them took 56% of the
machine, and checking votes 13%. Three things then made overload worse:

| Cause | Effect | Change |
|---|---|---|
| Each batch of about ten transfers was verified as it came | The batch verifier gained little | Groups of 512, and [a faster verifier](batch-verifier.md) where the processor allows |
| Clients took slow nodes for dead ones | 535,000 resends for 360,000 transfers | [A budget for resends](failover.md) |
| Validators took a slow height for a stalled one | Repeats tripled the bytes sent | [Repeat only after silence](pace.md) |

Votes are now also verified in groups, and only as many as a quorum needs.

**What did not help.** Without AVX-512 the faster verifier is not used, and those changes cut the CPU a block by
only 2 to 8%. In the alternating runs on that machine, the p99 under waves came out *worse* than the baseline's.
One cause was the pace fault told in [pace.md](pace.md), fixed since. Commit `d10aaf0` then had a p99 of 1,722, 1,511
and 1,535 ms against the baseline's 1,925, 1,512 and 1,740, with 100 validators. With 50 in regions it was again worse, for
[two more causes](separate-machines.md#wrong-guesses). [The performance page](../docs/performance.md) has the newest runs.
