# `restore` kept a false history below its checkpoint

**Found by** a tester of archives.

**How it showed.** An archive had one history up to a change of committee, and above that another, with the checkpoint's block. `restore` kept the first, and a restore from a good copy then failed.

**Cause.** The walk to the checkpoint failed only on an epoch that did not verify. A lacking handover or epoch ended it early, which counted as an archive that ends before the checkpoint.

**Fix.** If the archive has headers of the checkpoint's epoch or a later one, and a hole keeps the walk from the checkpoint, nothing is taken.

**Cost.** To take the blocks below such a hole, the operator has to name a checkpoint among them.

**Test.** `all_below_an_epoch_of_another_history_is_restored_unless_a_checkpoint_is_above_that`.
