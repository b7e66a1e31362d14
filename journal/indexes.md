# Finding transfers and accounts

**Problem.** The API finds a transfer by its id or by sender and reference, and the blocks that touched
an account. At 30,000 transfers/s on one core, that is up to 120,000 index entries a second, which must
stay off the commit path and go when their bodies go.

| Option | Verdict, on paper |
|---|---|
| A general LSM store | Compaction competes with the signing record's syncs, and pruning by height means a deletion for each key |
| Scanning bodies | A lookup by id would read a whole window: 1,200 blocks, or 5 GB at that rate |
| Immutable sorted runs, by range of heights | Chosen: written once, pruned by deleting a file |

**Choice.** One table serves all three questions: a 64-bit key and a height, in 10 bytes. It stores no
position, since a receipt needs the body anyway, and the body also settles any collision. The newest
keys stay in memory, at most 524,288 keys or 4,096 blocks, and then become a run. A lookup reads a run's
list of pages and one page. A transfer's id starts with its last valid height, so only the runs of one
window are asked. On a real network, one million transfers gave 26 MB of runs beside 241 MB of bodies.

The index is never the only copy of anything. A restart or a damaged run just leaves heights
unindexed; a lookup reads a bounded amount of those directly, and beyond that says "busy" rather than
"not found".

**Merging.** Unmerged, five years at 3,000 transfers/s are three million files in one directory, and ten
times that at 30,000 (calculated). Searches over all of them are not rare: the first page of any
statement looks back to genesis for an earlier entry. So the runs that start within 61,440 heights are
merged into one, once. An entry's 16-bit offset still reaches, so the format is the same, and the
number of files no longer depends on traffic.

One trial, on a stretch of 5,000 keys a block (3.1 GB, in the page cache), in CPU time on a busy machine:

| | Unmerged | Merged |
|---|---|---|
| Files | 586 | 1 |
| A search of the stretch | 8.8 ms | 0.030 ms |
| Opening its files at a start | 5.7 ms | |
| A search of five years, 5,130 stretches (calculated) | 45 s | 0.16 s |

From a cold disk both are slower: a search takes three reads of a small file, and about ten of a
merged one. The merge took 39 s of CPU in 9,389 steps. A node takes one step a commit, so that it costs
about 4 ms a block, unless several merges wait. It holds two files open, and a page of each input.

Several levels of merging would give fewer files still, but need wider offsets and write every entry
again at each level. A merged run's list of pages has 4.8 MB, too much to read for each lookup. It is
bisected on disk with no checksum, and the pages, which have one, must then bear it out.
