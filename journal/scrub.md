# Reading a node's disk back

**The problem.** A node mends whatever a read finds damaged, but nothing read old bodies, seals, certificates or the log of references. So rot could reach every copy before anyone saw it.

**Chosen.** The upkeep reads all of them, with the handovers and snapshots, at up to 4 MiB a second. It uses the store's ordinary reads, so no second path judges damage. It starts a minute after the node, rests six hours between rounds, and keeps its place in `scrub.cache`, since a round over 140 TB takes more than a year.

**Not read.** Indexes and guides, which are made again whenever they fail. Nor the files of accounts' keys: a start checks those, and each snapshot mends the keys that are in memory. A failed read would set the whole file aside, with every snapshot that names it.

**Dropped.** A thread of its own, which would need its own order against pruning. A setting for the rate, which earlier releases would refuse after a rollback.

**Cost.** Up to 4 MiB a second of reads. It was not measured under load.

**Test.** `rot_in_what_nobody_reads_is_found_in_the_background`.
