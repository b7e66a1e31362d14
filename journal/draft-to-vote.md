# Little work lies between the draft and the vote

**Problem.** At 200,000 payments a second in bulks of 256, executing was 85 to 89% of the tail that a quorum of 150 machines waited for. It took 72 ms for a block of 100,000, and 142 for a late one of 140,000,
which also waited for the last block to be applied and for its batches to pass the gate again. A returning validator's replay runs the same code.

The aims were also 0.85, 0.75 and 0.6 of release 0.4.1's processor time for a lattice payment, an Ed25519 one, and one in a bulk of 16. **All three are missed.** The work has mostly moved, and has hardly shrunk.

## The limit

The formats fix the blocks of SHA-256 that a dated payment in a bulk needs. These are counted for 120,000 payments among 100,000 accounts by Zipf's law, of which a block touches a quarter as many as it has payments.

| Blocks of 64 bytes | Needs the block's order | Does not |
|---|---|---|
| The batch; the signed bytes | | 1; 1 |
| The id; the leaf in the body | | 3; 2 |
| Two entries | 6 | |
| The body's tree | 2 | |
| Postings, accounts and their trees; the run of references | 3.3; 0.3 | |
| The index's key; the guide | 2; 1, both after the commit | |

A block took 24 ns with sixteen side by side, and about 50 alone, on cores whose siblings were busy. So **hashing before the vote takes at least 0.28 µs**, and 0.5 for the whole node. Without AVX-512 it takes more.
Beside that, a payment needs two misses in the index of references, and two for the receiver. Most of the rest is passes over lists that have left the cache, at 20 to 25 ns each on the 150 machines.

## Against release 0.4.1

4fdc2947 and the work up to 4b6a1118 ran in turn, three times each, on a quiet EPYC **without IFMA**. Both were built as shipped. The cells are µs a payment, as the median and the range.

| `bench ledger --dated --bulk 256 --transfers 120000 --accounts 100000` | 0.4.1, one thread | Now | 0.4.1, four | Now |
|---|---|---|---|---|
| As a batch arrives | 0.45 (0.44 to 0.46) | 0.56 (0.56 to 0.59) | 0.25 | 0.26 |
| The gate again, after a block | Not timed | 0.02 | Not timed | 0.01 |
| **From there to the header** | 1.23 (1.21 to 1.23) | **0.98** (0.96 to 0.98) | 0.58 (0.56 to 0.60) | **0.33** (in all three) |
| During the votes: listing; indexing | | 0.07; 0.08 | | 0.08; 0.04 |
| After the certificate | 0.12 (0.11 to 0.13) | 0.04 | 0.07 | 0.04 |
| The slowest such step, ms | 15 to 20 | 6 to 7 | 9 to 10 | 6 |
| A replay, with its hashing | 1.65 (1.61 to 1.68) | 1.52 (1.49 to 1.54) | 0.67 (0.67 to 0.73) | 0.57 (0.56 to 0.58) |

| A whole node: `bench capacity --validators 4 --cores 1 --phases hold --seconds 15` | 0.4.1 | Now | Ratio | Aim |
|---|---|---|---|---|
| 6,000 lattice a second | 91.5; 87.7; 95.1 | 82.2; 84.7; 88.4 | 0.93 | 0.85 |
| 40,000 Ed25519, dated | 16.3; 16.2; 17.2 | 17.2; 17.0; 16.6 | 1.04 | 0.75 |
| 130,000 in bulks of 16, dated | 4.19; 4.09; 4.36 | 4.07; 4.00; 4.07 | 0.97 | 0.6 |

That table divides a block's processor time by the payments of half a second, so it may be 3% low for both. Its three networks ran at once, on separate cores, and passed their audits. It covers all changes since 0.4.1.

On 150 machines, with only the first four of the changes below, the median machine had executed 49 ms after the draft while a wave was down, and 0.4.1 after 62. The 90th percentile was 80 ms against 71, and the processor time 5.23 µs against 5.35.
Each is one run, on quiet hosts without AVX-512.

## Each change

These are of the same benchmark, on a busy EPYC with AVX-512, where runs differ by a tenth.

| Change | Gain by itself | Cost |
|---|---|---|
| **Ids and leaves are hashed on the verifiers' threads,** a stretch of 512 members at a time | Two blocks and an encoding leave the vote's path, and the executor hashes nothing as a batch arrives. Not timed apart | 96 bytes a waiting payment. A stretch with one valid signature is hashed whole |
| **The body is listed after the verdict** | 0.07 to 0.11 µs, which were on one thread | An execution has two stages |
| **A sieve of the last block's references** stands in for the index, for a batch that has waited one block | The second gate takes 0.02 to 0.04 µs. The index alone takes about 0.1 | 2 bytes a payment of one block |
| **Rows on all cores, a sieve for repeats, and entries sorted by account** | With the three above: 1.15 to 0.89 µs on one thread, and 0.49 to 0.32 on four | |
| Entries are encoded in place, into a room that each thread keeps | 0.94, 1.02 and 0.99 became 0.85, 0.95 and 0.92, in pairs on one core | |
| One overview of a body replaces seven passes by the executor, admission and the reader | Admission's thread took 0.16 µs where 0.4.1's took 0.32, in one pair of runs in bulks of 16 | 0.02 µs while listing |
| **References are indexed during the votes,** and released ones a block later | 0.08 µs leave the time between a certificate and the next height, and so does a shard's growth | The index may have keys that the state does not hold |
| The pre-verifier keeps a set of suspects, and no longer looks at every batch on each turn | That was a tenth of the executor's thread with 150 lanes. Not measured since | |
| The index and the guides pass over a body once. A replayed body's contents are kept for its guide | Not measured apart | |

## What failed, and wrong guesses

- **Sorting entries by account first gained next to nothing:** 1.10 µs against 1.18. The queues that it replaced read the block in order, while a sorted receiver's entry missed the cache four times.
  It paid only once all that a plain payment's entries need lay in one line, its *gist*.
- **Prefetching instructions lost** (73d675be). The reads that followed them still missed, so a virtual machine seems to drop them. Plain reads in a loop of their own stay.
- **Guessing receivers' numbers as a batch arrives was taken out.** Checking each guess took a pass of its own, and the look-up now lies in the pass that lays out the rows.
- We expected execution to fall to 0.55 µs. It stopped at about 0.85, since hashing sixteen at a time is slower on shared cores than we had counted, and a fifth of all entries belong to accounts that are too busy to have company.

## What is left

| On one thread, ms for 120,000 | Rows | Copying accounts; slots | Deciding | Sorting entries | Hashing them | The accounts' tree | The body's trees |
|---|---|---|---|---|---|---|---|
| Before entries were encoded in place | 9.7 | 6.4; 1.6 | 5.1 | 4.0 | 43.9 | 16.0 | 13.8 |

- Deciding and sorting are on one thread, and are a quarter of the time on four.
- **Huge pages** (`MIMALLOC_ALLOW_THP=1`) took 9 and 22% off execution, in two pairs of runs. [A node now has them](cheaper-payments.md).
- In bulks of 16, SHA-256 and Ed25519 alone take over a quarter of 0.4.1's time, and no other function has 5%. So 0.6 would take other formats. A lattice payment is three fifths ML-DSA, and [no library keeps its matrix](external-mu.md).
- A node writes 2.4 bytes for a byte of body in bulks of 16, and 2.7 for Ed25519 payments. Bodies, batches, the index and the guides come to 1.8 and 2.0. The rest is mostly snapshots, which are due by work.
- The index and the guides each still read a replayed body back.
- [An overlay](executing-ahead.md) is still not built. On quiet hosts, blocks of 200,000 a second are on time without it.
