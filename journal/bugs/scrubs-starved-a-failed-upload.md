# Scrubs kept a failed upload from its next try

**Found by** a fixer of unsteady tests, in a log of the test of two nodes that share a bucket.

**How it showed.** A node archived nothing for three minutes after its store was back.

**Cause.** A failed task is tried again after the next write, or when there is no other work. A scrub counted as other work, and is always due if it takes longer than an epoch. Later uploads wait for the failed one, so no write came.

**Fix.** While a failed task waits, it takes turns with the scrubs. Counting the scrubs' pause from their end was not enough, since other work can fill that pause.

**Cost.** None.

**Test.** `a_failed_upload_is_tried_again_though_each_scrub_takes_longer_than_an_epoch`. Its first form passed without the fix, as the retry came before the first slow scrub.
