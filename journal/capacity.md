# What real nodes carry, and what they do with more

**Problem.** Release 0.2 carried 1.08 times as many lattice transfers on four cores as on one, and eight validators of two cores carried
a quarter less than with release 0.1. An overload made the new path slower than its peak. [cores.md](cores.md) has execution by itself.

Unless said, the figures are from one quiet AMD EPYC **with no AVX-512**, on loopback, with pinned cores and Zipf traffic. A rate *holds* if the
p99 wait stays under 1.5 s for a step of 6 or 8 s. Steps are up to 15% apart. Only the runs of `bench capacity` were audited.

## The roofline

| µs a payment | Ed25519 | In bulks of 16 | Lattice |
|---|---|---|---|
| The floor with AVX-512, [calculated](ledger-cost.md#the-whole-node) for protocol version 3 | 3.9 | 0.8 | 48 |
| The ledger alone with AVX-512, version 4, one thread of a busy machine | 6.9 | 2.3 | |
| Of that, execution, which lies between the draft and the prepare vote | 2.3 | 1.4 | |
| A whole node here, on one core of four validators | 26 | 5.5 | 88 |
| One core of 150 may take, beside 30% for the network | 17.5 at 40,000/s | 5.8 at 120,000/s | 200 at 3,500/s |

Version 4 takes about 25 blocks of SHA-256 for a payment in a bulk, which is 0.4 µs with AVX-512 and 1.1 without. The profile is flat beyond
hashing and signatures: no source file has a tenth. So the gains below come from idle cores and wasted work, and not from cheaper transfers.
A block of 64 MiB also bounds the rate: 38,000 lattice transfers a second, or 524,288 payments.

## Cores

| Four validators, one run each | One core | Four cores, blocks of 64 MiB | Ratio |
|---|---|---|---|
| Lattice, `bench capacity` with 4,000 accounts: held | 9,100 | 29,900 | 3.3 |
| The same: the most receipts a second | 10,474 | 29,828 | 2.85 |
| Ed25519, a million accounts | 40,000 | 100,000 | 2.5 |
| Bulks of 16, a million accounts | 160,000 | 423,000 | 2.6 |

In other runs one core held 12,000 lattice transfers once and failed at 11,000 once, and four cores held 35,000. So that ratio is near 3, and not sure to a tenth.
Four cores use only 80% of their time at the limit, and 60% in bulks.

| Eight validators of two cores, Ed25519, three runs in turn | Held | The busiest node's use of its cores at the first step that failed |
|---|---|---|
| Release 0.1 | 46,000; 46,000; 46,000 | 79 to 82% |
| Release 0.2 | 40,000; 40,000; 35,000 | 56 to 67% |
| Now | **61,000; 61,000; 61,000** | 87 to 89% |

**Why 0.2 was slower.** Its executor's thread ran 82 to 88% of the time, and its workers 9%. It cut verifying into slices that were too short for the ledger
to share among threads, so all of it stayed on the thread that executes. In release 0.1 the workers had a whole core's worth.

| Change | Gain |
|---|---|
| **A slice for each core**, so that the verifier has work while the executor waits for the disk. With it: **a committed block is first tried without the signatures that the node has not reached** | Four cores: 34,000 lattice transfers/s had failed, and 35,000 held. One core at its limit: the executor's thread had taken 25% of the core for lattice and 50% for Ed25519, and then took 6 and 17%. The two were not measured apart |
| Slices of up to 32 ms a core, and not 16 | Verifying took 4.7 µs against 5.8 in one pair of runs on a busy machine, and 4.8 with 64 ms. That is within such runs' noise |
| Admission verifies on every core, lattice signatures go in short runs, and leaves of mixed lengths are sorted before they are hashed | Not measured apart |

Trusting a commit certificate is what [sync](sync.md) does already. No node votes prepare on such an execution, and one that gives another header is done again with every check.

## Twice the saturation

These runs [counted paid rows as busy](safe-defaults-for-clients.md#busy), so their rates are too low and their waits leave those rows out.

Eight validators of one core got 70,000 Ed25519 or 19,000 lattice transfers a second for 20 s. A sender gave up after 0.1 s of "busy", so the waits are those
of accepted transfers. In single climbs before these changes, such networks peaked at 38,400 and 8,600 a second.

| Rules | Ed25519: thousand receipts/s | p99, s | Lattice: thousand receipts/s | p99, s |
|---|---|---|---|---|
| Before | 25, 25, 27 | 12.8, 10.1, 8.9 | 8.8, 8.6, 8.9 | 4.6, 4.8, 5.4 |
| **Steady traffic uses up the burst, and a backlog shrinks the window by a fifth** | 27, 30 | 4.8, 4.9 | 9.4, 9.3 | 4.5, 4.7 |
| That, and older batches are verified first | 29, 32, 32 | 3.6, 2.9, 3.3 | 9.3, 9.7, 9.7 | 2.4, 2.9, 3.7 |

The first and last rows ran in turn, and the middle one later. **The goal of 2.5 s is missed, and so is 90% of the peak for Ed25519.** Verifying the shortest batch
first most likely lets long ones expire. But age as a weight lost in the simulator: rounds were skipped, and seven validators kept 3,900 lattice transfers a second
against 4,600, in two seeds. So it is left out, and the cause of those skips is the next thing to find.

The simulator's p99 of 30 s in an overload counted transfers that were never accepted. Those that it answered had 4.4 s, with their time of "busy".

## Restarts

One validator of four, on one core, was killed for 40 s under 3,000 transfers a second. With a million Ed25519 accounts it voted after 1.08 to 1.28 s, in four restarts.
With 100,000 lattice accounts it took 7.7 and 9.2 s on a very busy machine, of which 3.3 s were its own processor time. It must fetch about 410 MB,
which takes 3.3 s at 1 Gbit/s, so **5 s needs the missed bodies without their signatures first**. That is not built, and a million lattice accounts were not run.

## The load generator

It takes about 30 µs for an Ed25519 transfer, 13 for a payment in a bulk and 250 for a lattice transfer. So 130,000, 400,000 and 12,000 a second need 4, 5 and 3
cores, before any that a network takes. Deriving keys ahead and waking once a bulk saved about a tenth.

## What did not pay

| Trial | Result |
|---|---|
| Keeping the state tree's leaves, under version 4 | Execution took 1.37 µs against 1.43 in bulks, and the same singly, for 32 MB a million accounts |
| Huge pages, with `MIMALLOC_ALLOW_THP=1` | A node took 6% less in bulks, in one pair of runs. They stay off, for the memory that they take |
| Twice the patience for a leader that verifies a backlog | No gain that showed in one run |

## 150 machines of four cores

[The record of 0.4](figures-of-0.4.md#figures-of-earlier-releases) has the rates. 130,000 Ed25519 transfers a second waited 1.1 to 1.3 s for 100 of 120 s, and then up to 2.9 s for six seconds. That episode is not traced, and
neither is the limit of 300,000 in bulks, since those runs kept no timelines. Returning under lattice load took 17 to 24 s, where four validators on loopback had taken 8 or 9.
