# Damage to both an epoch and a handover defeats a restore from an early archive

**Found by** a script of a tester of salvage.

**How it shows.** A lone validator has a damaged frame head in `sealed/`, and another in `handovers/`. Its archive ends before that handover. `restore` mends either fault alone.
With both it refuses, since the archive ends before the node's anchor, and the node does not start.

**Cause,** by reading. `restore` mends a handover from the epoch before it, and verifies hidden epochs by their committees. It does each once, in that order, so it reaches neither.

**Open.** No fix was tried. One would repeat both steps until neither gains anything, and check the anchor before it keeps any of that.

**Test,** expected to fail: `known_limit_damaged_heads_of_both_an_epoch_and_a_handover_are_mended_with_an_early_archive`.
