# Reading a node's disk back

**The problem.** A node mends whatever a read finds damaged, but nothing read old bodies, seals, certificates or the log of references. So rot could reach every copy before anyone saw it.

**Chosen.** The upkeep reads all of them, with the handovers and snapshots, at up to 4 MiB a second. It uses the store's ordinary reads, so no second path judges damage. It starts a minute after the node, rests six hours between rounds, and keeps its place in `scrub.cache`, since a round over 140 TB takes more than a year.

**Not read.** Indexes and guides, which are made again whenever they fail. Nor the files of accounts' keys: a start checks those, and each snapshot mends the keys that are in memory. A failed read would set the whole file aside, with every snapshot that names it.

**Dropped.** A thread of its own, which would need its own order against pruning. A setting for the rate, which earlier releases would refuse after a rollback.

**Cost.** Up to 4 MiB a second of reads. It was not measured under load.

**Test.** `rot_in_what_nobody_reads_is_found_in_the_background`.

## A round that never ended

At 4 MiB a second, one round could not catch up with 3,000 lattice payments a second, which write 10.6 MB. The blocks came last in the round, so the snapshots and the log were read only once. This was found by reading.

| Option | Verdict |
|---|---|
| End a round at the tip that it began with | It ends, but each round is 3.5 times as long as the last, and the snapshots still wait for it |
| One higher rate | An idle archive node would read at that rate for weeks |
| Rounds of their own for the snapshots, the log and the blocks, and for the blocks twice the rate of writing on top | Chosen. A round of the blocks then takes less time than they took to write |

The cap of 64 MiB a second is passed by 19,000 lattice payments a second. Above that the round falls behind, and catches up when the load drops.
Each pause also used to count from the upkeep's call, which comes once a block, and so lost up to a block's time for each second of reading.
