# One bit cost a node all its snapshots, and its error named an intact file

**Found by** a tester of stored data.

**How it showed.** With over 3.4 million payments in the window, a flipped bit in `recent-references/` had both snapshots and the increment set aside. The error named the newest snapshot, whose good copy did not help.

**Cause.** Snapshots [share their runs of references](../recent-references.md), and any damage that a read met was blamed on the snapshot.

**Fix.** Each run has a spare in `spare-references/`. A run that only the spare gives is written again by the next snapshot. If both fail, the error names the file of references.

| Option | Why not |
|---|---|
| Only name the file | A lone node with no backup still loses its ledger to one bit |
| Make the run again from its block's body | A reference is stored with its sender's number, which only the snapshot's accounts give. And a node keeps the window before its tip, not the one before its snapshot |
| Ask peers for the run | The node that this hurts has none |

**Cost.** Above 5,600 payments a second, a node writes 20 bytes more for each payment, and keeps the window's references twice. That is 1.2 GB at 100,000 a second. These figures are calculated.
Runs that release 0.5.0 wrote have no spare until they leave the window.

**Tests.** `damage_to_one_file_of_references_costs_no_snapshot_and_the_next_one_mends_it` and `damage_with_no_spare_sets_a_snapshot_aside_and_the_next_one_mends_it`.
