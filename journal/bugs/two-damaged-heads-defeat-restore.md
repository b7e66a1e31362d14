# Damage to both an epoch and a handover defeated a restore from an early archive

**Found by** a script of a tester of salvage.

**How it showed.** A lone validator had a damaged frame head in `sealed/`, and another in `handovers/`. Its archive ended before that handover. `restore` mended either fault alone.
With both it refused, since the archive ended before the node's anchor, and the node did not start.

**Cause.** `restore` mended a handover only from an epoch that the store still held, and verified the hidden epochs only by the committees of intact handovers.

**Fix.** Above the last epoch that is held, it puts each damaged handover together from a copy of its committee and a copy of the epoch before it, from the disk or the archive, and verifies that.
Both are written only after the walk has reached the anchor.

**Cost.** None.

**Test.** `damaged_heads_of_both_an_epoch_and_a_handover_are_mended_with_an_early_archive`.
