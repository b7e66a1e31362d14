# An export that an epoch's end overtook could not be restored

**Found by** a tester of the operator's tools.

**How it showed.** An export began in an epoch that then ended with a change of keys. It passed its audit, but `restore` left that whole epoch out.

**Cause.** The export chose its handovers by the node's height at the start, and read the newest epoch's headers later. An earlier fix had covered only a node that stands still.

**Fix.** It reads those headers first, and chooses the handovers by them.

**What remains.** An audit does not ask for the handover that an archive's last header names. So an export that release 0.5.0 left so shows no fault until it is restored. One more export mends it.

**Test.** `an_export_that_an_epochs_end_overtakes_restores_whole`.

**What that fix missed.** A second tester exported from a node that had just restarted. The export asked for no handover, since that node's first status had said that it was not caught up.
An export now asks until it has the committee that its newest headers name, and fails if the node does not give that. The test is `an_export_from_a_node_that_was_not_caught_up_restores_whole`.
