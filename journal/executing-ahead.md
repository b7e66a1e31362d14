# Executing the next draft on an overlay: not built

**Question.** A node executes a draft only on the applied state of the block before. Should it execute the next one on that block's uncommitted result, while the votes go on?

It shortens no wait while blocks are on time, since the next draft is not due before the commit. It matters only where a block's cycle is longer than the interval. So the question is at which rate that begins.

## The cycle

These figures are from release 0.4.1 on 150 machines of four cores, at 150,000 payments a second in bulks of 256 and with 29% of the weight down. A block had 83,000 payments.

| Part | Time | Source |
|---|---|---|
| From the due time until the draft and its batches are there | 125 ms | Measured |
| Executing, on the median machine | 0.7 µs a payment | Measured |
| The same on the machine that a quorum waits for | 1.9 µs a payment | From the time of the commit votes, less a hop |
| Two rounds of votes | 157 ms | Measured, from that machine's prepare vote |
| Applying | 0.15 µs a payment | `bench ledger --dated --bulk 256 --transfers 100000 --accounts 20000`, on one busy machine |

The next table is **calculated** from those. It takes the first and the fourth part as fixed, which flatters high rates.

| Payments a second | The cycle | With an overlay |
|---|---|---|
| 200,000 | 490 ms, so blocks are just on time | No gain |
| 250,000 | 580 ms | On time |
| 300,000 | 730 ms | On time |
| The most | 320,000 a second, in full blocks | 490,000, where the slow machine only executes |

A prototype that spun in place of executing agrees in kind. At 250,000 a second its p99 fell from 1,735 to 1,405 ms.

## The choice

It is not built. Up to 200,000 a second it gains nothing, and beyond 320,000 nothing else would do on such machines.
It needs a state that can be read through an unapplied change in every part of the ledger: accounts, references, holds, the log and governance. It also needs a draft for a height that is not open yet.

The store, at least, [no longer lies in the cycle](early-opening.md).
