# A validator with a slow signer cast no votes, and said that it voted

**Found by** a tester of operators' tools.

**How it showed.** Each of the signer's syncs took 1.2 s. For four minutes peers missed the validator's votes, its own status said `voting`, and no alert fired.

**Cause.** Each signature timed out, but the lease was renewed, and the replica got its keys back at once. So it lacked them only for milliseconds at a time, and the alert needs two unbroken minutes.

**Fix.** A node whose signatures have failed for 5 s says `missing key`, with the cause, until none has failed for 5 s. It then reports ready for nothing, and gives way to a standby.

**Test.** `signatures_that_keep_failing_count_between_the_failures_too_and_a_few_do_not`.

**What lost.** To say so until a signature succeeds. The repeat of a vote that timed out comes from the guard with no sync, and succeeds.
