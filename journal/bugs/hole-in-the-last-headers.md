# A hole in the last epoch's headers passed for the archive's end

**Found by** a tester of archives, who exported three times in one epoch and removed the middle part. The audit passed, and `restore` dropped the later blocks with no word. With the first part removed, only the audit failed.

**Cause.** An epoch's headers may rightly end early, and the reader did not look whether a later part was listed. `restore` counted only the epochs that have their first part.

**Fix.** Headers that end before a later part are `missing`, and an epoch counts if it has any part. `restore` takes all before the hole, and then fails with the name of what is lost. It goes by the same last epoch as the audit.

**Cost.** `restore` from an export that was interrupted can now end with that error, after it has taken the same blocks as before.

**Tests.** `a_hole_in_the_last_headers_is_missing_until_an_export_fills_it`, `the_blocks_before_a_hole_in_the_last_headers_are_restored_and_the_hole_is_named`.
