# One epoch that a keeper could not read held up all later pruning

**Found by** a tester of archives, by reading. It was not shown on real processes.

**Cause.** A node with no archive asked its keeper only about the oldest run of epochs that were due. A keeper goes on claiming an epoch whose reads fail with an error that is not damage.
That epoch then stayed the oldest run for good, and the node's disk filled beside an alert.

**Fix.** The node also asks about the newest run.

**Cost.** One more small request, while the epochs that are due have a hole.

**Test.** `an_epoch_that_a_keeper_never_promises_holds_up_no_later_one`.
