# `account follow` dropped the lines that release 0.4.1 had kept in doubt

**Found by** a tester of upgrades.

**Cause.** That release kept its last lines in the cursor's file, and printed them again at its next start. The field was removed, and ignored on reading.

**Fix.** Such a cursor is refused and left as it is, unless `--after` says what the reader has booked. The error says where the lines are, and how to go on.
Writing them into `--out` would book twice those that the old reader did use.

**Test.** `a_line_that_release_0_4_kept_in_doubt_is_not_dropped`.
