# `restore` took no state below an epoch that did not verify

**Found by** a tester of the archive's fixes, with an archive that held epochs of two histories. `restore` kept the headers below the seam, and took no snapshot and no body.

**Cause.** Only an absent or rotten epoch counted as a hole. One with a wrong seal or parent ended the command.

**Fix.** It is a hole too: all below it is restored, and the command then fails and names the epoch. If the node's anchor or checkpoint lies in or above that epoch, nothing is kept, as before, since the lower history may be the wrong one.

**Cost.** None.

**Test.** `all_below_an_epoch_of_another_history_is_restored_unless_a_checkpoint_is_above_that`.
