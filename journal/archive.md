# History in an object store

**Problem.** At 3,000 payments a second a node writes 78 GB a day, and 0.92 TB with lattice accounts. A node that pruned could not give an
old receipt, and an export could not be queried.

The names of objects and the way of mending below are those up to release 0.3. [A later design](archive-reconciler.md) replaced both.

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

## Statements

A statement first read each block that gave the account an entry, so its cost was that of other people's payments. These are statements with
entries in 100 blocks, at 30 ms a read:

| Design | Payments a block | Median | p99 |
|---|---|---|---|
| Whole bodies, each hashed, after a search for the entry before the range | 2,000 | 1.2 s | 2.8 s |
| Whole bodies, not hashed, with that search at the same time and wider reads | 3,600 | 1.4 s | 3.2 s |
| The index gives the place of the account's transfers in each body. Chosen | 3,300, the same history | 0.49 s | 1.15 s |

The second row was a wrong guess: that hashing and round trips were the cost. A page read 33 MB for 17 to 40 blocks, and the node's own rate limit
allows 50 MB a second. A busy block is also more likely to have any one account, so those blocks were twice the mean. Lattice signatures would have
made it ten times worse.

An excerpt cannot be checked against its header, and need not be: the account's running hash ties every entry to the page's last block, which is read
whole. If that check fails, the node reads whole bodies, to learn which object is damaged. The place is counted from the end of the body, so copies
with and without signatures give one index. The indexes grew from 38 to 55 bytes a payment, in a bucket of 247.

## Audits by ranges

Each range also verifies the epoch of the block before it. Equal hashes at a seam then cover the state root and the committee. Only the tree of
epochs cannot be checked alone, so a report lists its epochs' roots for the join.

Ranges were first cut at snapshots, with the same number in each. Sixteen parts were then 7.1 times as fast as one core: the history had only 33
snapshots, and the largest part had 9.2% of the payments. More snapshots would have hidden the fault. A node uploads at most one an epoch, so in
five years equal numbers mean equal times, whatever the traffic.

Now a range starts at any block. It takes in the bodies since the last snapshot as a restarting node does, with no signature or execution, and the
state root proves the result. The cuts at first divided the bytes of the bodies, by the archive's tables. Those differ between sources, so the cuts
[now divide the blocks](bugs/audit-failed-true-history.md).

Of 101 million payments, the 16 parts had 6.1 to 6.5 million each, and the slowest took 6.9% of their CPU time. That allows a gain of 14.5 before
what each part repeats. On 3 million singly signed payments the parts together took 12% more CPU time than the whole.

## Mending

Sync fetches bodies only downwards from the tip, and a peer serves it only from its own disk. With every node pruning, no peer would have had the
lost epoch. So a node mends from the archives and the HTTP APIs in `mend_from`, through the sources that audits use. A node's API also serves what
only its archive has.

## What failed

- The node left out snapshots at an epoch's last block, because audits cannot use them. A test then restored a node from genesis, though a later
  snapshot had let the others prune. Now only the audit passes over them.
- An audit of a live archive would have failed whenever an epoch's bodies were up and its headers were not. In an archive that nodes fill,
  history now ends with the last headers.
- A writer trusted any place with no genesis file. In a node's data directory, or another network's archive that had lost that file, it would
  have taken the files for damage and replaced them.
- A refusal with no error code was logged whole, and could quote credentials that had been renewed since the start.
- The first benchmark counted only statements with 100 entries in 80 blocks or more, and found none: a bulk gives its sender 16 entries in one.

## Left as it is

- A merge of 4,096 epochs reads about 570 GB, or three hours at the default rate, by calculation. It has [a thread of its own](bugs/merge-stopped-uploads.md). After a
  restart the merge starts again, though it writes nothing twice.
- An old snapshot is neither scrubbed nor mended. An audit names a damaged one, and does without it once it is deleted.
- If two nodes cut an epoch into different parts at the same moment, its table is written again, and that counts as damage once.

## Five years, by calculation

At 3,000 payments a second with Ed25519, five years take about 180 TB by calculation: 125 of bodies, 48 of indexes and 7 of
snapshots. That is 22 million objects to write. Each node reads them about three times, in 65 million requests. With lattice accounts that sign singly it is
1.7 PB, and ten times the requests. A node's own disk grows by its headers and seals, and 73 bytes an epoch.

Eight reads for clients run at once, on threads of low priority, and share one `sync_mbit_s`. The scrub of an old epoch leaves out snapshots, and checks only the
checksums of blocks' own certificates. Besides MinIO and the mocks, the stores ran once against SeaweedFS 4.18 and once against Azurite.

## Sixteen machines

Seven million singly signed payments took one machine 113 to 160 s, with a median of 140.5. Sixteen parts cut by bytes took 13.05 s with their join, which is 10.8 times as fast. A queue of 52 parts was meant to even
out unequal processors, and lost with 16.07 s: each part loads a snapshot, so the parts took 138 s of processor time against 121.5. A missing range, a lost object, a flipped bit and a false snapshot were each caught,
there and on 20 million payments. The run on 20 million gave no ratio, since its script did not wait for the whole audit.
