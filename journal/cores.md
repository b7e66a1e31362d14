# A block on four cores, and a start without the keys

**Problem.** Four cores must carry 400,000 payments a second in bulks, so a block has 200,000. Release 0.2 took 244 ms to execute one
on four threads, and about 1.6 µs a payment on one, which makes 320 ms. Only the state's tree was hashed in parallel. And a start with a
million lattice accounts read 2 GB of keys, only to learn their fingerprints.

## The roofline

All of this is calculated, for bulks of 16 among a million accounts chosen by Zipf. Such a block touches one account for each three payments.

| A payment needs | Blocks of SHA-256 | Must be in series |
|---|---|---|
| Its outcome: two balances and a repeated reference | | Yes |
| Two statement entries | 6 | Within an account. The busiest has 7% of them |
| Its leaf and its node in the body's tree | 4 | No |
| Its part of the postings' tree, and of the references' hash | 1.6 | No |
| Its part of the state's tree | About 4 | No |

A block of SHA-256 takes 17 ns sixteen at a time with AVX-512, and 45 ns without. So hashing bounds execution at 0.27 or 0.7 µs a payment,
which is 13 or 35 ms for the block on four cores. The busiest account's entries take 4 ms. The rest is mostly waiting for memory.

| Payments a second | Bodies | References held after ten minutes, at 35 bytes | A block's limit |
|---|---|---|---|
| 120,000 in bulks | 17 MB/s | 2.5 GB | 23% of the outcomes |
| 400,000 in bulks | 54 MB/s | 8.4 GB | 76% of the outcomes |
| 12,000 lattice transfers | 42 MB/s | 0.25 GB | 30% of the bytes |

The limits are those of the largest block, 64 MiB, which has room for 262,144 outcomes. **Only a new rule gives more than 524,288
payments a second** at two blocks a second. Below that, execution needs none: the state root need not lag, nor leave the header.

## Execution

One thread now only decides outcomes, over an array of balances that stays in its cache. The accounts are fetched before that, and all
hashing comes after. For the entries, each core takes a range of accounts with an equal share of the entries, and goes through the
block's payments in order. So no result depends on the number of cores. A test holds large mixed blocks to the headers of release 0.2.

The figures are from `keyturn-lab bench ledger` on a quiet AMD EPYC with no AVX-512. They are µs a payment: the median of three runs
in turn, and their range. The benchmark's eleven blocks release no references, so a node's `apply` later has more to do.

| Block | Threads | Execute: before | After | Apply: before | After |
|---|---|---|---|---|---|
| 200,000 in bulks | 4 | 1.22 (1.18 to 1.29) | **0.55** (0.53 to 0.63) | 0.11 | 0.06 |
| 65,000 singly | 4 | 1.63 (1.57 to 1.88) | **0.77** (0.69 to 0.82) | 0.14 | 0.11 |
| 60,000 in bulks | 1 | 1.67 (1.61 to 1.70) | 1.66 (1.65 to 1.82) | 0.15 | 0.15 |
| 20,000 singly | 1 | 2.60 (2.52 to 2.62) | 2.65 (2.52 to 2.73) | 0.23 | 0.23 |

So the large block executes in 110 ms and is applied in 12, and **one core gains nothing**. Each step was then put back in series by itself:

| In series again | Execute, 200,000 in bulks on four threads |
|---|---|
| Nothing | 0.55 (0.54 to 0.56) |
| The body's trees, and its listing | 0.80 (0.78 to 0.83) |
| The entries | 0.72 (0.72 to 0.84) |
| Fetching the accounts, and finding repeats | 0.61 (0.60 to 0.64) |
| The listing and the references, which run beside the accounts' work | 0.57 (0.57 to 0.60) |

Outside execution, the index of references changes a shard to a core, which is the gain in `apply`. Ids and receivers are found on
every core, and the gate cuts its jobs by payments and not by transfers. Those two took pre-verifying from 0.71 to 0.56.

**Writing the body.** A body was encoded whole into fresh memory, and then moved to align it for a direct write. It now streams through
one buffer of 2 MiB, since a provisional head need not know its payload. In one run each of four validators at 80,000 a second, on a
busy machine, that thread went from 1.9% of a node's processor time to 1.4%. The time from a decision to a durable block was not measured apart.

## A start from outlines

| Option | Verdict |
|---|---|
| Fingerprints in the snapshot's chunks | Peers and archives would get a second form of snapshot |
| Further parts after the chunks | Readers take parts until there are none, and an old auditor would refuse the extra ones |
| Every account in each increment | It writes 120 MB a minute, and there is no increment just after a snapshot |
| **The store makes an outline of each chunk that it writes**, under a key that no peer can ask for | Chosen. It also covers genesis, increments and fetched snapshots. It costs one more hash of each key at the write |

The state root proves each fingerprint, and a key is checked against that when it is read. The table has an executor's start on the real
store, with a million lattice accounts and one thread, on a busy machine. It is processor time, of three runs and of two.

| | Whole chunks | Outlines | Reading the keys afterwards |
|---|---|---|---|
| The file is in the system's cache | 3.0 to 3.9 s | **0.6 to 0.7 s** | 0.4 to 0.5 s |
| It is not | 4.1 s | **0.9 to 1.0 s** | 1.0 to 1.5 s |
| Peak memory | 551 MB | 276 MB | |

The first plan had a trap. A damaged key stops the node, and the next start used to find the damage as it read the file. With outlines it
would have stopped at the same key for ever. So the part is checked before the stop, and its snapshot is set aside.

A snapshot of release 0.2 has no outlines, so starts are as slow as before until the next one. The same holds while the leaves still
have whole keys: before protocol version 3, and in a network's first blocks.

## Wrong guesses, and what is left

- Fetching accounts in order of number, and deciding over a small array, were expected to help one core too. They did not. Its profile is flat:
  SHA-256 has a sixth, copies a tenth, and nothing else over 5%.
- The index was thought to take a large part of a busy core. With the snapshots it took a tenth of a node's time at 80,000 a second, and its
  two sorts under 2%, so it stayed as it was. Its [merge](indexes.md), which starts after 61,440 blocks, adds about 0.3 µs a payment by calculation.
- Receiving, executing, encoding and applying a lattice transfer took 13 µs beside 65 for verifying it. At 3,500 a second that is under 5% of a core, so
  signatures are still copied. Only a new rule would spare the batch's hash of them, which is about 2 µs.
- Under heavy load snapshots write about 330 bytes a payment, which is more than the bodies do. They are mostly references, so a shorter window makes them smaller,
  but as much more frequent. All nodes must choose the same heights, so that rule cannot change in one node at a time.
- Keys that came after the last full snapshot are written again with each increment.
