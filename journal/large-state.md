# A hundred million accounts

**Problem.** One validator with 100 million accounts, 10 million of them lattice, is to vote within 20 s of its start, in 16 GB. Release 0.4.1 took 82 s and 20.9 GB, and f36c8013 still took 20.5 GB.
Its snapshots were up to 36 million payments apart, all of which a start redid.

## The method

`scripts/bench-state.py restart 100000000 --generated 10000000` writes the accounts straight into the snapshot of genesis, in the form in which a node stores any snapshot. That takes 32 GB in place of 65.
The first million are test accounts, and the others have random keys and no entries. The leaves are short from the start, and the lattice accounts come last.
**So this is not the run that took 82 s,** whose node had opened those accounts by blocks, and had a log, references and blocks to redo. `pay` and `open` add such blocks to a generated state.

The runs had eight cores of a Xeon with AVX-512 and a cold page cache, while builds kept the other cores and the disk busy. The snapshot was on the disk, and the files of keys in memory. A start reads no key before it has its state.
In the runs of the last build, those files had their lengths and no contents.

## The limit

| | Seconds |
|---|---|
| Reading 12.3 GB. This disk gave 1.8 to 2.7 GB/s to a short test | 5 to 7 |
| 450 million blocks of SHA-256 at 17 ns, on eight cores, beside the reading | 1 |
| The first touch of 15 GB, at 1.5 µs a page, likewise | 0.7 |

So the disk is the limit, and one of under 0.7 GB/s cannot meet the target with any design that reads every account.

## The start

Each row is one run, in seconds. The middle build had the smaller pages and the scouts, but hashed last, and lacked link-time optimisation.

| | Snapshot | Own blocks | Hashing after those | Until it votes | Processor | Peak, GB |
|---|---|---|---|---|---|---|
| f36c8013 | 12.7 | | 2.7 | 18.5 | 94 | 20.54 |
| The middle build | 9.4 | | 3.5 | 15.9 | 68 | 16.06 |
| The same after 3.6 million payments, with an increment | 11.6 | 1.5 | 3.4 | 19.8 | 73 | 16.23 |
| **The last build,** 35 minutes later | 15.4 | | 0.1 | **18.7** | 52 | **15.60** |
| Once more | 13.8 | | 0.2 | **17.1** | 50 | **15.59** |
| Later, in turn: the last build | 16.3 | | 0.2 | **19.6** | 50 | **15.59** |
| The middle build | 11.7 | | 8.2 | 23.0 | 64 | 16.06 |
| The last build | 14.1 | | 0.1 | **17.4** | 49 | **15.59** |

Right after those, `dd` read the snapshot in 8.9 s. So the load is within twice the limit.
Three seconds of each are a lone validator's wait for a stall. Since 6d982f02, which none of these builds has, that wait runs beside the load.

| Change | What it gains by itself |
|---|---|
| A node writes an increment after about two million payments, unless a snapshot is due within as many. A new lattice key counts as twenty | A start redoes at most four million payments in place of 36, at 0.5 to 0.9 µs each. In the run above the increment had 79 MB, and the p99 went from about 690 to 743 ms for two seconds |
| Sixteen scouts read a file's heads ahead of its opening | Following the 3,064 heads of 10 million accounts one by one took 0.53 s. The gain was not measured alone |
| The disk works 64 parts ahead in place of 8, and the cache is freed 16 behind | For 10 million accounts 1.11 and 1.15 s, against 1.08 and 1.19: within the noise |
| A state of over two million accounts is hashed as it is read | Not established. Taken in turn, reading and hashing took 16.5 and 14.2 s against 19.9, but the middle build had taken 12.9 in a calmer hour |
| Plain accounts are decoded straight into their pages, a part is copied once, and a core takes one lock for each file of keys | 8.9 s of processor time became 5.8 to 6.8 for 10 million accounts |

**The earlier guess** was that closer snapshots need a protocol version. Increments are a node's own, so they do not. One at an odd height carries the count toward the next snapshot, so all nodes keep the same ones.
Release 0.4.1 sets it aside, and redoes the bodies.

## The memory

| GB for 100 million accounts, calculated | Before | Now | How |
|---|---|---|---|
| Pages | 12.85 | 11.25 | Balance, count and standing share 15 bytes, so a page takes 3.5 KiB in place of 4 |
| Long keys | 1.12 | 0.80 | Their fingerprint stands in the page, where an Ed25519 key would |
| The index | 1.3 to 2.0 | 1.27 | A large one starts with a sixteenth to spare |
| Sorting for the index | 0.8 and more | 0.13 | It takes 16 million keys at a time |
| The tree | 3.2 | 1.6 | Beyond 67 million accounts it starts at groups of four |
| **Measured** | **20.54** | **15.60** | |

**The tree's row is a trade-off.** With groups of four forced on a million accounts, a payment took 2.03 and 2.31 µs to execute, against 1.73 and 1.84. Paths are longer in a large state, so the share is smaller there, but it was not measured.
The id, key and hash of entries alone are 96 bytes, so pairs would need cold accounts on the disk.

Smaller states execute as before, as far as a noisy machine shows. `bench ledger --bulk 16 --transfers 50000` gave 1.86, 1.18 and 1.73 µs, against 1.80, 1.51 and 1.35 for fbf9ce82 in turn. Its restore fell from 428 to 538 ms to 312 to 316.

## What is left

- **16 GB holds for the accounts alone.** Recent references add about 35 bytes each, so 100,000 payments a second add 2.1 GB. Copies of new keys add up to 0.3 GB.
- A dated account widens its page to 7 KiB. So does one with over a million entries, or over 4,095 in the log in one epoch.
- An increment holds all changes since its snapshot. With even traffic over all accounts it would grow to 4 GB, and be written every 20 s at 100,000 payments a second. A chain of increments would mend that.
- A change from one lattice key to another counts as one payment toward an increment.
- A redo files its new keys a second time.
