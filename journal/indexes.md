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

**Cost of the choice.** Runs are never merged, so a search by account or reference opens one file for
about every 200,000 transfers in its range. A day at 3,000 transfers/s is some 1,300 files, and a year
half a million (calculated). Statements for a day or a month are cheap; a search over years for a quiet
account is not. Merging old runs would mend that, at the price of writing them again.
