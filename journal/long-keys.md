# A million lattice accounts

**Problem.** An account's leaf held its keys, so a node kept 2 KB in memory for each lattice account, and hashed them whenever that
account or its neighbour was paid. A million took 2 GB.

## The leaf

From version 3 a leaf holds the suite and a fingerprint. It is 119 bytes for one scheme, which is just two blocks of SHA-256.

- **A lone Ed25519 key keeps its old leaf.** The key is as short as its fingerprint. Converting it would mean storing both, or hashing
  the key at each use, and an activation with ten million classical accounts would rehash the whole tree for nothing.
- **The state of the conversion is one bit for each stretch of 8,192 accounts**, in the list of key widths that the state root already
  covered. A flag in each record would have changed the form of snapshots, and a cursor would have needed a new field in every
  account proof. With the bit, neither changes: a verifier tries both forms of leaf, and each binds the same posting and keys.

## The disk

| Option | For | Against |
|---|---|---|
| A durable store of keys by fingerprint | A start need not read the keys. Snapshots could shrink | A second source of truth to keep in step with snapshots through crashes, a second thing to sync from peers, and garbage to collect after rekeys |
| **A nameless scratch file, filled again at each start** | Nothing to recover. A place is freed when its last owner drops it, be that a state, an execution or a snapshot | A start writes what it does not keep in memory, and snapshots stay at 2 KB an account |

Only the second was built at first, and [files that snapshots name](key-files.md) have since replaced it. The first 256 MB of keys stay in memory, so a network of up to 130,000 lattice accounts never writes the
file. A key that is read back is checked against its fingerprint, since a damaged one would make this node alone drop valid transfers.

One real node, with its files in memory and no link-time optimisation, opened a million lattice accounts beside a million classical
ones. It had 236 MB before and at most 908 MB, and 787 MB after a restart, which took 12 s on a busy machine. In `bench ledger`, a
million lattice accounts alone took 597 MB. While their leaves were being converted, a block of 1,500 payments took 28 ms to execute.

**A start writes no keys.** Filling the scratch file was half of that start. The keys are on the disk already, in the snapshot, so those for which
the memory has no room now point there, and the file stays open even after it is pruned. That takes the disk that the scratch file took.
Only keys that come later go to the scratch file. One start each, until the state was loaded, on one core of a very busy machine:

| A million lattice accounts and a million classical ones | Scratch file | Left in the snapshot |
|---|---|---|
| The files are in the system's cache | 7.1 s | 3.8 s |
| They are not | 7.6 s | 6.9 s |
| Written | 1,704 MB | none |

What is left is reading 2 GB and hashing it, to learn each fingerprint. A start of a second would need the fingerprints stored apart, in a
second form of snapshot. That was [built later](cores.md#a-start-from-outlines).

## Wrong guesses

The fingerprint first stood inline in each record, to save a cache miss. Eight more bytes looked free, but they took a page of 32
records just past 4 KiB, which the allocator rounds to 5. Four million classical accounts took 867 MB where they had taken 778. The
figures above are from that build. The fingerprint now lies beside the keys' place.

Where keys are kept turned out to be independent of the leaf's form. The plan was to move a key to disk when its leaf is converted,
which would have left a new network at 2 GB for its first minute. But an old leaf can be hashed from the disk too, only more slowly.
