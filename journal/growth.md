# What grows for years inside a limit

**Problem.** Tests run for minutes, and the formats must last for years. Reading each one with five
years of hourly key rotations in mind showed four things that grew until something refused them. The
figures are from single trials in a release build, in CPU time on a busy machine.

**Used keys** were one flat set in a snapshot's manifest. With 6.57 million, from 150 validators:

| | In the manifest | A block with one registration |
|---|---|---|
| Flat set | 210 MB, where the limit was under 25 MB | 398 ms |
| Trie with leaves of 256 keys | 20 KB, for 512 chunks | 0.013 ms |

Forgetting old keys would let a dropped scheme's keys return. A log in order of use would need a second
structure for lookups, with cheap copies for blocks that may not commit. The trie is both, and a small
one hashes and encodes as the flat set did. It splits where keys are, and not at a fixed depth, because
anyone can grind fingerprints to share their first bits.

**The manifest's limit** allowed nothing for the hashes of chunks, and in a build without ML-DSA-87 only
56 KB a member, though each may have a proposal of 64 KiB. It is now worked out beside the manifest.
It stays modest, since a peer may send a response of that length, and a later build can raise it.

**Proof files** carried every handover, 646 KB each, and would have passed the 1 GiB that commands read
at about 1,660. A verifier with a checkpoint has no use for those before the checkpoint's committee, so
a file may now start there. The encoding is the same, and one rule is new.

**A schedule** held each committee's keys anew: 334 KB for one rotated key. Sharing unchanged keys
makes that 19 KB. The first trial showed 564 KB even so. It ran on the C library's allocator, and the
two figures above are with the one that the binary uses.

**Left.** A start verifies every stored seal again, at 7 ms each, and the light client fetches every
handover even when it is anchored. Trusting the disk would be a second way into a schedule, and would
still read every committee. Neither is fixed by a format.

## What still grows

These are for 150 hybrid validators. The five-year figures are calculated from single measured steps.

| With each | This grows | After five years |
|---|---|---|
| Change of committee | `handovers/` by 0.65 MB, and so do [receipt files](../docs/integrating.md#anchor-to-a-checkpoint) with no checkpoint. A verifier that knows only genesis fetches half of that | At 3,000 changes, one a validator each quarter: 2 GB of disk |
| Validator key | The state by 32 bytes, since no key may be used twice | 210 MB if everyone rotates one key every hour |
| 61,440 blocks | `index/` by one file, into which their smaller files are merged | 5,100 files. A search over all heights opens them one by one |
| Account | The state, and a snapshot by 170 bytes with an Ed25519 key | 2.9 GB at the default [limit](../docs/guarantees.md#the-state-is-bounded) of 16,777,216 accounts. Before protocol version 3, nodes only [ration](../docs/api.md#busy) openings |

A merge needs room for a second copy of its files: 3 GB at 3,000 transfers/s.
