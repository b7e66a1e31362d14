# The index of lasting references

## The problem

From protocol version 5, every node must know whether a sender has ever used a reference. At 3,000 payments a second the log of them gains 260 million entries a day, so
no node can hold it in memory. The target was 300 million references on a node with 2 GB of memory, page cache included, with the p99 within 3% and a restart within 5 s.
A whole Ed25519 payment cost a validator of release 0.3 about 12 µs, and one in a bulk 3.6 µs. That is the scale for what the index may add.

The load is unusual. Nearly every look-up is of an absent key, nothing is changed or deleted, no order of keys is needed, and the log is already a write-ahead log.
One wrong "absent" pays twice or splits a node from the chain.

## The candidates

`keyturn-lab bench references` fills a store, and runs 600 blocks at 3,000/s and 600 at 30,000/s. Each block looks up its new references and one used reference in a hundred, checks every answer, and inserts.
Commit eec93abd has all four stores, and the next commit removes fjall and redb.

No memory limit was set on the process. Instead all files are dropped from the page cache before each block, and the peak resident memory is reported. Reads may still have come from the cache of the
virtual machine's host. Other work kept the load between 15 and 65 on 32 cores, so trust the processor times and the counts more than the waits. Each column is one run of a release build without link-time optimization.

| | fjall 3.1, filters pinned | fjall, cache of 1 GiB | redb 5.0, cache of 1 GiB | **Hashed runs** |
|---|---|---|---|---|
| References | 300 million | 300 million | 100 million | 300 million |
| Processor time a payment with all background work, at 3,000/s; 30,000/s | 10.5; 16.8 µs | 20.0; 22.5 | 119; 96 | **1.6; 1.5** |
| Of that, the look-up | 6.4; 9.8 µs | 15.8; 16.2 | 54; 42 | 1.2; 1.0 |
| One block's look-ups at 3,000/s: p50; p99 | 12; 29 ms | 24; 261 | 166; 408 | 2.2; 3.7 |
| The same at 30,000/s | 173; 746 ms | 278; 754 | 1,437; 4,720 | 16; 21 |
| Reads a payment at 30,000/s | 0.025 | 0.027 | 0.84 | 0.035 |
| Bytes written a payment at 30,000/s | 136 | 137 | 8,063 | 76 |
| Disk | 8.8 GB | 8.8 | 5.5 | 4.5 |
| Peak resident memory | 937 MB | 1,294 | 1,189 | 522 |
| From a start to the first block's answers; its processor time | 4.2; 4.0 s | 4.5; 3.6 | 0.4; 0.1 | 0.10; 0.09 |

- **fjall** was filled by sorted ingestion, which is its best case: ten million later keys hardly began the merges into its last level. Even so it would double a validator's work for a payment, and
  multiply it by five in bulks. Its start is mostly the replay of its journal, which a smaller memtable should shorten. That was not tried.
- **redb** reads and rewrites a leaf for each random key. It ran only 100 blocks at each rate, and synced each. Fewer syncs would not spare it the read.
- **The runs of [the block index](indexes.md)** were not run. They have no filter, and merge only within a stretch of heights. So an absent key would cost a read in each of up to 176 runs at 3,000/s (calculated).
- **Hashed runs** won, at the price of about 700 lines of our own. They were filled through their ordinary path, in 149 s of processor time. So that is also about what building a lost index takes.

Two later runs of the winner, under a load of 40 to 90:

| | With the log itself: 200 million references in 17 GB | 300 million with 64 MiB of filters, 100 blocks |
|---|---|---|
| Processor time a payment, at 3,000/s; 30,000/s | 2.6; 2.1 µs | 14.5; 13.4 |
| One block's look-ups at 3,000/s: p50; p99 | 3.7; 15 ms | 27; 57 |
| The same at 30,000/s | 32; 80 ms | 228; 325 |
| Reads a payment at 30,000/s | 0.05 | 1.5 |
| Peak resident memory; a start | 372 MB; 0.20 s | 97; 0.08 |

The second has the share of filters that a node has with about 3.6 billion references.

## The design

A key becomes 56 bits of SipHash under a secret of the node, and is stored with its index in the log, in 12 bytes. The log decides whether a match is real. Hashes are uniform, so a hash
names its page, and a start reads no list of pages. Four runs of one size merge into one.

Each run has a Bloom filter in pieces of 64 KiB. They are loaded in the background, newest first, up to 768 MiB. A missing piece costs a read, and never an answer. Beyond 500 million references, each of
the oldest few runs so costs one read a look-up. **That regime is reached after two days at 3,000/s.** A look-up then grows toward the second run above, which is why busy senders should be dated.

Every frame has a checksum, and a key that ties it to its file and place. Each run names the log's root at its end. An answer says up to which height it holds, and the ledger refuses one that ends before its window.

The log keeps the tree's nodes from pages of 64 entries up, in the same file, for 3% more disk. A commit does not sync it. A snapshot does, and a start makes the rest again from the bodies that it redoes anyway.

A state may be ahead of its log. We first planned to fetch the log before a snapshot is installed. But a lost log, a restore without one and a damaged segment would each have needed a path of its own.
Now one fetcher serves all four, and the node follows the chain meanwhile, since replaying a committed block needs no look-up.

## On whole nodes

`keyturn-lab bench long-log` gives four validators a generated chain whose last state commits to a generated log, since paying 300 million times would take hours. Their `entries` are one hard-linked file, to which
all write the same bytes, and each has an index of its own. After each turn a restarted node proves 300 of the old references to a verifying client.

A control group would need privileges. So the benchmark drops the nodes' files from the page cache twice a second, which is harsher than a limit of 2 GB, and the network with the empty log keeps its cache.
Resident memory peaked at 862 MB. A node moved at most 559 MB in the time of two sweeps, about the size of the filters that a start reads. So it never had more than 1.5 GB. The host of the virtual machine may have cached more.

Against the empty log, the p99 rose by 0.4%, 0.2% and **7.1%** in three pairs of turns ([the figures](figures-of-0.4.md#the-index-of-references)). So the target of 3% held in two of three. In the third pair
the empty log was 9% slower than before too. The host kept our processors waiting for 63 s over the whole run, but we did not establish that as the cause. Every restart took under 2 s.

## What failed, and wrong guesses

- We expected to keep fjall. With two million keys it cost 2.5 µs a payment, and only the full size showed the rest.
- fjall's first figure was 228 µs a look-up, with a read for each. Tables that were just ingested did not have their filters pinned. The benchmark now opens every store again after filling it.
- We took fjall's slow start for the loading of 480 MB of filters. With none pinned it read 63 MB, and took as long.
- The benchmark's first run of our own table gave a wrong answer. The benchmark had not given back the keys that a start drops from memory. In a node, the count of searched keys comes with each answer for that reason.
- A lane at first carried whatever peers forwarded without a look-up, since execution drops repeats anyway. But long orders are public and stay validly signed, so anyone could have made an honest lane wasteful.
  The first fix charged a peer for each repeated transfer, and its test showed that a bulk of 256 counted as one.
- Simulated machines share one copy of the log. The timed simulator runs them on threads, and two could add the same entry. The check of the log's root after each block found that.

## Left open

- No whole node has been measured while a large merge runs, under repeats of old references, or beyond the filters' 500 million.
- A repeat costs two reads, and counts as waste only by its processor time. Look-ups wait until a batch's signatures are checked, but a faulty lane can still send expired or signed repeats up to its allowance.
- The memory for filters is no setting yet, and nothing reads the log back to find damage early. The timed simulator charges nothing for a look-up.
- A merge that a restart interrupts begins again.

## A commit that waited for good

We assumed that a commit needs nothing from peers, so the replica told the executor of no peer's height while one was under way. A commit can now wait for a damaged part of the log, and the executor then knew nobody to ask.
In seed 0 a node so stayed at one height for good. The replica now passes the heights on once a commit has stalled.
