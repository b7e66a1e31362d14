# After a full disk, `account follow >> log` left a payment on no valid line

**Found by** a tester of banks' tools.

**Cause.** A write was cut short, and the next run appended the repeated line straight after it.

**Fix.** A file that does not end in a line feed first gets one. The torn line stays, since other programs may write to the same file. `--out` removes it.

**Test.** `a_torn_line_is_ended_before_the_next_is_appended`.
