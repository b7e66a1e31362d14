# Each key is written once

## The problem

Release 0.3 wrote a new lattice key into a scratch file, into every increment until the next snapshot, and into every snapshot after that. While a million accounts opened on one validator, it wrote
5.5 times the blocks' 2.26 GB. A join kept its chunks in memory, so a restart fetched them all again, and a finished join then encoded and wrote the whole state once more. A start ran on one thread.

Figures here are single runs of `scripts/bench-state.py` on a machine with a load of 80 to 240 on 32 cores, this build without release optimization. So bytes count, and times hardly do.

## Where the keys go

| Option | Verdict |
|---|---|
| A chain of increments, each with only its own keys | Not built. Every full snapshot would still write 2 GB for a million accounts |
| A store by fingerprint | Not built. It needs an index of ten million keys, and a search for each write |
| Places that are used again once they are free | Not built. A place is free only when no kept snapshot names it, which a start cannot know without reading them all |
| Naming the keys inside the bodies | Not built. It would save the last copy, but pruning removes bodies, and dropping signatures moves them |
| **Append-only files, with places in the snapshots** | Chosen |

Only a node's own parts name keys. The store puts the keys back for peers and archives, so no message changed, and nodes of 0.3 join from ours and ours from theirs. The scratch file, outlines and the
store of the whole process are gone. The store now belongs to a disk, so the simulator runs it, with 8 KiB of memory, files of 16 KiB, and power cuts that leave zeros or cut the end.

A snapshot moves the live keys out of a file that is half dead. Without that, one key that never changes would hold each file of 256 MiB for good.

**The price is that snapshots share their keys.** Two snapshots used to be two copies. Now one bad sector costs every snapshot that names it, and the node needs older bodies, a peer or its archive. Keys that the memory holds too
are compared with the disk at each snapshot, and mended. Peers have the same chunks, so a start could fetch only the damaged one. That is not built.

A snapshot of 0.3, or of genesis, holds its keys. Each start from one appends them anew, until the next full snapshot.

## The join

Each verified part goes to one file, in the stored form, and that file is renamed to the snapshot. After a restart, stored parts are checked like a peer's, keys included. So nothing needs a sync before the end.
A join of 121 MB that was stopped after 85 MB fetched 36 MB more. Backfilling the genesis accounts still starts over.

## The roofline, and the misses

| For each byte of blocks that open lattice accounts | Bytes |
|---|---|
| The body | 1.0 |
| The key, 1,961 of 2,260 bytes | 0.87 |
| The rest, mostly the signing record's copy of each batch (by subtraction) | 1.16 |
| Measured, with 300,000 accounts | **3.03** |

The aim was 2. That needs the record to share its batches with the bodies, and is then just out of reach unless keys stay in the bodies too.

| Memory for each account (calculated) | Bytes |
|---|---|
| Its record of 200 bytes, in a page that the allocator rounds to 7 KiB | 224 |
| The tree, and the index | 32 and 12 to 18 |
| A long key's fingerprint and place | 96, if it has one |
| Measured at the peak, with 8 million Ed25519 accounts | **287** |

So 100 million accounts take about 29 GB, where the aim was 16. The id, balance, count, hash and key alone are 112 bytes. Boxing all but the plainest standings would give about 22 GB, and cost each dated or upgraded account an
allocation and a cache miss a payment. Keeping three levels less of the tree would save 2.8 GB, and hash eight times the leaves. Neither reaches 16, and both slow payments, so neither was built. It takes cold accounts on disk.

A start took about 1.1 s of processor time for a million accounts. Decoding, indexing and hashing now run on all workers, and 22% stayed on the executor's thread. At that rate 100 million accounts would miss 15 s with any number of workers.
That size has not been run. Such a state also takes a snapshot only after 6 to 12 million payments, which a start redoes. Increments still load on one thread.

Version 5 opens 16,384 accounts in a block, where 1,024 allowed 2,048 a second. A block converts three stretches, so that new accounts have short leaves at once. One validator opened 9,800 lattice accounts a second, counting
the load's slow start. One opener can now use up the common quarter of the default room in about two minutes (calculated).

## Wrong guesses

- The first upkeep set a snapshot aside if its list of files could not be read. That also hit a file of a later format, and would have hit any snapshot during a shortage of file descriptors. It now only removes no file meanwhile.
- `load` waited for each 2,000 openings before it sent more, and so opened 1,000 a second where the chain allowed twice that.
