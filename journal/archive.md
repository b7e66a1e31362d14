# History in an object store

**Problem.** At 3,000 payments a second a node writes 78 GB a day, and 0.92 TB with lattice accounts. A node that pruned could not give an
old receipt, and an export could not be queried.

## Objects

| Option | Verdict, on paper |
|---|---|
| One object an epoch, by a multipart upload | An epoch takes 3 to 38 GB. The library's multipart upload has no mode that only creates, and what a crash leaves of one is paid for until it is aborted |
| Objects named by their hash, with a list for each epoch | Old archives would need a second reader |
| Today's files, cut into parts of 8 MB that are named by their first height | Chosen. A part is one conditional write, so it is whole or absent. An old archive is the case of one part |

At first a reader was to follow each part to the one that starts where it ends, with no listing. That cannot mend a false body with true
checksums, short of writing 38 GB again. So a reader lists an epoch's parts, and any part that starts at a height takes over there. With that
rule, uploading, resuming, racing another writer, reading back, scrubbing and mending are one loop, `Series::fill`.

A body without its signatures matches its header as well as a whole one does. A store could thus swap one in and have the last signatures
pruned. Such bodies are refused in `bodies/`, and have a folder of their own.

Reading back once, after the upload, is not enough: a day may pass before the pruning. So the node reads each epoch again just before.

## Proving absence

No header commits to an index. Each index is therefore a tree of hashed pages whose bytes follow from the bodies, and a node keeps its root:
73 bytes an epoch, or 3.4 MB in five years with the tiers. The 35 million keys of an epoch are sorted through a scratch file with checksums,
because one changed key would become a false "not found".

| For references and accounts | Verdict, on paper |
|---|---|
| Search every epoch | 43,750 reads for a miss |
| Follow the sender's own blocks | A busy sender is in every block |
| Tiers of 16, 256 and 4,096 epochs, from keys to blocks | A posting would be copied three times: 14 million an epoch |
| The same tiers, from keys to epochs | Chosen. An account takes one entry an epoch, and a hit reads one more index |

A miss by reference then reads at most 55 indexes in five years, of one to four pages each, in three rounds. A statement needs no proof from the
index, since the account's running hash shows any gap. So a new node serves statements and ids before it has worked out a single root.

## Audits by ranges

Snapshots fall where the work does, and not at the ends of epochs, so ranges are cut at snapshots. Each range also verifies the epoch of the
block before it. Equal hashes at a seam then cover the state root and the committee. Only the tree of epochs cannot be checked alone, so a
report lists its epochs' roots for the join. A snapshot at an epoch's last block is passed over, since it no longer has the committee that
approved the next change.

## What was measured

[Performance](../docs/performance.md#history-in-an-archive) has the figures. Of 24 million payments in bulks, the bucket took 246 bytes each.
In a run of 26 million, 61% of the bucket was bodies, 18% indexes and 21% snapshots.

Sixteen parts were 7.1 times as fast as one core. The history had only 33 snapshots, so the largest part had 9.2% of the payments, which allows
10.9. The parts also shared a machine with each other and with builds. A history with ten snapshots a part should come closer to 16, but none was run.

A statement misses its goal of 2 s. Each page looks for the two blocks before it, then for its own, and then fetches them, all in turn. Doing
the first two at once has not been tried.

## What failed

- The node left out snapshots at an epoch's last block, because audits cannot use them. A test then restored a node from genesis, though a later
  snapshot had let the others prune. Now only the audit passes over them.
- An audit of a live archive would have failed whenever an epoch's bodies were up and its headers were not. In an archive that nodes fill,
  history now ends with the last headers.
- The first benchmark counted only statements with 100 entries in 80 blocks or more, and found none: a bulk gives its sender 16 entries in one.

## Left as it is

- A merge of 4,096 epochs reads about 530 GB, or three hours at the default rate, by calculation. No epoch is uploaded meanwhile, and after a
  restart the merge starts again, though it writes nothing twice.
- A node mends bodies only from its own disk. Those from a peer or another archive take an operator's `export` or copy.
- If two nodes cut an epoch into different parts at the same moment, its table is written again, and that counts as damage once.
