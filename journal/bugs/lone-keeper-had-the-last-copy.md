# One keeper's word let a node delete its copy

**Found by** reading the manual, which admitted it.

**How it showed.** A node with one keeper pruned. The keeper came back with an empty disk, and the receipts of those blocks were gone from every node.

**Cause.** A second keeper was awaited only if the operator had named one.

**Fix.** With no archive, a node always waits for two keepers, unless `discard_last_copy` is set. [The decision](../keepers-word.md) has the other options, and what is left for a lone archive.

**Test.** `a_lone_keeper_that_loses_its_disk_costs_no_history`.

**Cost.** A node with one keeper stops pruning on its upgrade, until it gets a second.
