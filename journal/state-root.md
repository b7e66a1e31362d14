# Keeping the state root

**Problem.** Every header commits to all accounts, and a validator must work that root out between a proposal
and its vote. Ten million accounts must fit in 3 GB with up to 18 million held references, and a snapshot
must not stop the chain.

**Shape.** Accounts are a dense array in order of opening, under one RFC 9162 tree. So there are no stored
pointers, a block hashes only the paths that it touches, level by level, and a snapshot's chunk is a subtree.
The price is that nothing proves an account's absence. References are not in the tree: each block's are hashed
once into a chain, since they are only ever added at one end and released at the other.

**Options.** What is left to choose is how much of the tree to keep. The root is the same either way. Measured
with `keyturn-lab bench ledger --accounts 10000000` on one thread, the variants side by side, while other work
kept the 32 cores at a load of 100 to 200. Times are medians in µs a transfer, and about twice a calm machine's.

| Kept from | Commit | Memory, MB | Execution at 15,000 a block | At 1,500 |
|---|---|---|---|---|
| The leaves | `ac445b2` | 2,145 | 5.8 | 9.5 |
| **Pairs of accounts** | `8ff2fa6` | 1,822 | 5.9 | 9.9 |
| Groups of four | `ada5a61` | 1,664 | 6.9 | 11.3 |
| Groups of eight | | 1,584 | 7.6 | |

Memory includes 1.5 million references. With one million accounts, pairs were 0.4 to 0.6 µs slower than the
whole tree. After 1,250 blocks of 15,000, with all 18 million references held, the process with pairs took
2,446 MB. Its slowest `apply` took 164 ms, probably when the shards of the reference index all doubled.

**Choice.** Pairs: 320 MB saved for a few percent of a transfer's whole cost. Hashing a neighbour again costs
about what fetching its stored hash does.

**Wrong guess.** Hashing was expected to be nearly all of execution. In the first profile, waiting for memory
cost more than SHA-256 did: a look-up misses the cache three times in a row, and the hashing between look-ups
kept the processor from overlapping them. Doing each step for many transfers in one short loop, and hashing
sixteen nodes at a time, took execution from 4.2 to 2.4 µs with a million accounts in the calmest pair of runs.

**Later gains**, with a million accounts and 15,000 transfers a block. The ledger's figures are from three
alternating runs on one core, which vary by a fifth. A node's are from networks of four, side by side.

| Change | Result | Kept |
|---|---|---|
| Hash the nth statement entry of all accounts side by side, and so too ids and index keys | Execution took 2.0, 2.1 and 2.8 µs against 2.4, 2.5 and 2.7. Screening did not change. A node took 217 ms a block against 220 | Yes |
| Thin link-time optimisation with one code unit | A node took 207 and 210 ms a block against 219 and 222, and in an earlier pair 214 against 220. Building the workspace's crates takes two minutes in place of one | Yes |
| Skip the second look-up of a sender if the same state screened its batch | About 0.2 µs, within the noise, and for only the two thirds of transfers that are screened at their own height. It needs a third kind of verdict | No |

**Snapshots.** The array is in pages of 32 accounts, which a frozen copy shares until they are written. Freezing
ten million took 9 to 22 ms. Chunks must stay near 1 MB although a lattice key is sixty times an Ed25519 key. If
the manifest chose the cuts, a liar could offer a valid one that no honest peer can serve. So the state root
covers the key length of each stretch of accounts, and the cuts follow from it.
