# What a payment costs the ledger

**Problem.** One core must carry 40,000 singly signed payments a second, 100,000 in bulks of 16, or 8,000 with lattice signatures.
That leaves 25, 10 and 125 µs for everything that a node does. A profile of the released build put 14.7 µs on an Ed25519 transfer
and 118 on a lattice one, and reading the code showed each signature verified up to three times and each transfer encoded six times.

All figures are µs a payment from `keyturn-lab bench ledger` on one thread, with link-time optimisation. The machine's 32 cores had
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
which is 0.6 ms at 3,000 a second, and save no CPU. Only the witnesses were moved, since theirs is the one cost that grows with the
signature.
