# `restore` mended a sealed epoch, and dropped the intact ones after it

**Found by** a tester of `restore` and pruning. The archive had the rotten epoch, but not the node's newest. `restore` moved those to `*.damaged` and exited with 0, and a lone validator stayed down.

**Cause.** A store takes a spoilt frame in the last 2 MiB of `sealed/` for the file's end, as a crash may leave it. So `restore` appended the epoch there, which cut off the rest. It never compared its result with the mark of what had been synced.

**Fix.** `restore` opens the store so that a spoilt frame below that mark stays in its place, and mends it like older damage. That also mends the newest handovers, on which it used to fail.
It then opens the store as a start does, and goes by that. If synced headers are still lacking, as after a cut, it takes all else and fails with the file's name.

The epochs behind a frame's damaged head needed [a fix of their own](damaged-head-hid-later-epochs.md).

**Cost.** The store is opened twice.

**Test.** `rot_near_the_end_of_the_headers_costs_no_later_ones_and_a_real_loss_is_named`.
