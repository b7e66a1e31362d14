# What a payment costs the ledger

**Problem.** One core must carry 40,000 singly signed payments a second, 100,000 in bulks of 16, or 8,000 with lattice signatures.
That leaves 25, 10 and 125 µs for everything that a node does. A profile of the released build put 14.7 µs on an Ed25519 transfer
and 118 on a lattice one, and reading the code showed each signature verified up to three times and each transfer encoded six times.

Up to [the whole node](#the-whole-node), all figures are µs a payment from `keyturn-lab bench ledger` on one thread, with link-time optimisation. The machine's 32 cores had
a load of 20 to 90, and one binary's runs differed by a third, so the variants ran side by side and small gains could not be told.

## Where the time went

The first run that also timed decoding and encoding, before the changes below:

| Block | Decode and hash | Verify | Execute | Encode | Apply |
|---|---|---|---|---|---|
| 15,000 Ed25519, a million accounts | 0.26 | 4.1 | 3.1 | 0.11 | 0.58 |
| 50,000 in bulks of 16 | 0.11 | 0.56 | 2.3 | 0.06 | 0.22 |
| 2,000 lattice, 100,000 accounts | 3.4 | 54 | 5.9 | 1.0 | 0.74 |

## Changes

| Change | Without | With | Kept |
|---|---|---|---|
| A node remembers what it admitted (`f09e9f2`). Verifying a batch that is all its own: Ed25519; lattice | 6.0; 68 | 1.0; 3.6 | Yes |
| Hash entries 1,024 payments at a time, in place of sorting the whole block's by account (`f5c000d`). Execution in bulks, two pairs | 2.11; 3.41 | 1.77; 2.44 | Yes |
| Hash witnesses when they are verified (`7bce8cb`). Execution of lattice payments, best of three | 6.8 and 5.8 | 5.4 | Yes |
| Uneven shards in the index of references (`b600b05`). The slowest `apply` on the way to 16 million, in ms | 127 | 41 | Yes |
| Stream a batch's fields into its hash, with no second encoding. Decode and hash: Ed25519; lattice | 0.25; 3.15 | 0.26; 3.18 | No |

The memory of verdicts is keyed by sender and reference, and holds a hash of the keys and the whole transfer. Most of a block was
admitted elsewhere, so a miss must be cheap, and only a hit is hashed. Keying it by that hash would cost every lattice transfer 1.3 µs
on every node. It holds only "this signature is valid under this key". Freezes, windows and references are judged afresh by each block.

Hashing entries in groups gave no gain that showed with single transfers, and it no longer spreads over several cores. What that costs
an audit could not be measured on so busy a machine: with six threads, the new build was not the slower one in either of two pairs.

## Wrong guesses

**The flat ledger.** The plan was to keep each batch's received bytes, and to execute over views into them with no allocation. A
model had taken 1.5 to 2.0 µs against 3.8. But decoding, encoding and hashing the bytes are 4% of an Ed25519 payment, and of a
lattice payment's 4.4 µs, 2.1 are the SHA-256 of the batch, which stays. Removing one of the encodings changed nothing. Execution
waits for memory: its hottest instructions are the first touch of a receiver's record, of its slot in the index, and of the tree's old
nodes. Views would have given every user of `Transfer` a second type for at most 4%, so they were not built.

**Looking up receivers and hashing leaves ahead of the block.** By the profile this would move about 0.4 µs off the path to the header,
which is 0.6 ms at 3,000 a second, and save no CPU. Only the witnesses were moved at first, since theirs is the one cost that grows with
the signature. At 100,000 a second the judgement was another, and the receivers followed.

## The whole node

On 150 one-core machines, bulks held hardly more than single transfers, so signatures were not the limit. A loaded node took 70 to
90 ms from the draft to its prepare vote, and 70 to 100 from the decision to the next height, with a third of its core idle.

The table is from `perf record -g` of one whole process, kernel included: a validator of four with no clients, pinned to one core, with
a million accounts chosen by Zipf and its files on ext4. Two networks ran side by side, once, on a machine with AVX-512 IFMA and a load
of 70 to 130. Each cell is µs a payment for `ca0a1be`, and then for `947d9bd`. The floor is calculated: a signature at its best time here,
17 ns for each 64 bytes of SHA-256 that the formats need, and 10 GB/s for each copy that a disk or a link needs.

| Step | Bulks of 16, 53,000/s | Floor | Ed25519, 17,000/s | Floor | Lattice, 2,300/s | Floor |
|---|---|---|---|---|---|---|
| Receive, decode and hash; also votes and its own lane | 0.37, 0.30 | 0.05 | 1.16, 1.04 | 0.15 | 11.6, 10.2 | 2.7 |
| Signatures | 0.49, 0.39 | 0.3 | 3.86, 3.62 | 3 | 62.4, 57.8 | 43 |
| Senders and references | 0.22, 0.09 | | 0.92, 0.43 | | 1.3, 0.7 | |
| Ids, receivers, witnesses' leaves | 0.31, 0.26 | 0.04 | 0.91, 0.92 | 0.07 | 4.6, 4.0 | 0.9 |
| Settle, and hash the entries | 1.36, 0.49 | 0.1 | 1.34, 0.74 | 0.1 | 1.4, 0.9 | 0.1 |
| The state's tree | 0.68, 0.51 | 0.13 | 1.40, 1.33 | 0.3 | 3.4, 3.2 | 0.4 |
| The body and its trees | 0.38, 0.41 | 0.1 | 0.63, 0.78 | 0.15 | 2.0, 1.8 | 0.15 |
| The signing record | 0.09, 0.07 | 0.01 | 0.21, 0.20 | 0.02 | 2.6, 2.3 | 0.35 |
| Write the body | 0.19, 0.10 | 0.02 | 0.42, 0.28 | 0.03 | 6.3, 3.1 | 0.35 |
| Apply | 0.33, 0.18 | | 0.58, 0.35 | | 0.6, 0.6 | |
| The index | 0.40, 0.21 | 0.04 | 0.56, 0.40 | 0.04 | 0.3, 0.2 | 0.04 |
| Snapshots | 0.21, 0.19 | | 0.23, 0.17 | | 0.0, 0.0 | |
| Loans that it carried, and all else | 0.29, 0.16 | | 1.91, 1.86 | | 5.3, 4.2 | |
| **All** | **5.3, 3.4** | 0.8 | **14.1, 12.1** | 3.9 | **102, 89** | 48 |
| From the draft to its execution's end, median ms | 167, 87 | | 102, 65 | | 15, 13 | |
| From the decision to the next height, median ms | 37, 20 | | 28, 20 | | 17, 10 | |

The floor counts no cache miss, and those are most of what is left above it. No step but signatures now takes over a sixth.

The same four validators, on loopback, then held 96,000 payments a second in bulks for two minutes, with a p99 of 837 ms. The one
on a single core took 3.4 µs a payment and peaked at 871 MB. The three that had the clients were not held to one core.

### Each change

Runs on so busy a machine differ by a third. So two builds of the ledger were linked into one program, which gave them each block's
steps in turns and counted its thread's CPU time. That tells gains of 5% apart.

| Change | Without | With |
|---|---|---|
| **Gate once, and settle in the cache** (`cea5cca`). Execution: 50,000 in bulks; 20,000 singly | 1.78; 2.07 | 1.34; 1.48 |
| The same, from the batches' bytes to the applied state | 2.92; 6.21 | 2.38; 5.57 |
| **Write a large body during the votes, around the system's cache** (`873169b`). Its CPU on a node, in bulks, one run each | 0.31 | 0.09 |
| **Verify a lattice transfer once, whichever lanes bring it** (`ba9068a`). Verifications of a copy that comes later | 1 | 0 |
| **A table of references with no tombstones** (`9bd88e5`). 50,000 a block for two windows: memory; µs to look up, add and release | 2.6 GB, rising; 0.37 | 2.3 GB, level; 0.29 |
| Write the index's pages together (`9adf6ea`), and give it execution's ids (`947d9bd`). Both together, in bulks | 0.40 | 0.21 |

With all of them, `keyturn-lab bench ledger` did 168,000 to 182,000 single transfers a second, and release 0.1 beside it 123,000 to
167,000, in three pairs of runs. The release's figure leaves out decoding and encoding. It had been 8% ahead on a machine without IFMA,
where this was not repeated.

**Gating once.** Pre-verifying had looked up each sender and reference, and execution did so again in the same state. A batch now keeps
its members as they were cleared, with the root of the state that did it, and execution looks again only if that is another. A
receiver's number is only a guess from the index, which settlement checks when it fetches the account, so no result rests on it.

**Settling in the cache.** The tables of a block's accounts and references took 3 MB, and each look-up in them waited for memory by
itself. Accounts are now ranked in a bitmap, and repeats are found in a pass of their own. Entries wait in sixteen queues, one an
account, in place of rounds that grew ever narrower as the quiet accounts ran out.

**Staging the body.** Writing it as an ordinary frame before the decision would have been simplest. But the block may not commit, and
once sync had brought that height's header, a restart would have taken the wrong body for its own. So the frame's head is provisional
until the commit. The other option was to start the next height before the body is synced, but a vote there would then rest on a block
that a power cut can take. On the one-core machines, the executor had spent 18 µs a lattice transfer in the kernel, most of it on fresh
pages, although old bodies were evicted. Hence the direct writes. The first version wrote a body in one piece, and a prepare vote's sync then waited 6 ms in
the median and 45 at the 90th percentile, against 3 and 8. In steps of 2 MiB, in a later run, it waited 4 and 6.
Five kills under 40,000 payments a second, each aimed at a running staging and two of them of all four validators, lost nothing.

**The table.** Its first version left a key where it was when an earlier bucket got room. In a simulation at full load, a search for an
absent key then grew from 1.7 buckets to 10 within a few windows. Keys now move back.

### What did not pay

| Trial | Result |
|---|---|
| Huge pages | The first pair of runs showed 20% of execution. Four more pairs showed about 5%, within their noise |
| Keeping the tree's leaves, for 32 MB a million accounts | Execution took 1.30 against 1.30 in bulks, and 1.49 against 1.59 singly |
| `ml-dsa` 0.1.3, which keeps an expanded key | 76 µs a signature, or 39 if built for this processor alone, against 43 for aws-lc-rs with nothing kept |
| Keeping only the hash of a lattice key, which is about a seventh of a verification | aws-lc-rs has no call that takes it |

### What is left

- A lattice transfer is two thirds ML-DSA, which took 68 µs on the one-core machines. At 8,000 a second that alone is 54% of the core.
- A batch that waits for a later block is gated again at each height. That showed only in an overload, at about 1 µs a transfer.
- A full snapshot holds every reference. After ten minutes at 100,000 a second that is 1.3 GB about every 40 s, by calculation. No node
  was run so long.
