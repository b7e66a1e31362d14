# A resumed download stored a wrong snapshot, which then spoiled the shared archive

**Found by** a tester of stored data.

**How it showed.** A follower was killed just as a snapshot's download ended. It then stored that snapshot with empty lists of references, under good checksums.
It took the archive's good parts for damaged, and added its own, which readers try first. An audit of a true history said `bad`.

**Cause.** `Sharing::take` removed a part's runs when it first saw the part, and a resumed download shows it some parts twice. The archive's worker then compared the archive with the disk, and neither with the manifest.

**Fix.** `take` only looks the runs up. `Manifest::check_chunk` checks every kind of chunk, and `Archive::copy_snapshot` uses it for nodes and exports alike, with the manifest checked against its header.
The comparison with the disk is deleted, and so is the export's own check. A reader takes the first part whose chunk matches the manifest, so an archive that is spoilt already reads rightly.

**What I tried first.** I checked chunks in the audit's scan of a directory too. A false snapshot then failed an audit of blocks that do not rest on it, and the quickest depth would have hashed every snapshot. That scan keeps to checksums.

**Cost.** An upload hashes the snapshot, where it compared bytes. A restore and an audit hash each chunk twice. Neither was timed.
If the only copy of a chunk is false, the snapshot counts as damaged: `restore` takes an older one, and nodes report it until it is mended or given up.

**Tests.** `a_download_that_is_restarted_after_any_part_gives_the_true_snapshot` and `a_false_part_beside_the_true_one_fails_no_range`.
