# An older cursor repeated lines in a rotated file

**Found by** a tester of wallets.

**How it showed.** Yesterday's cursor was put back. `--out` had been rotated since, and was as long as yesterday's. `account follow` wrote today's payment into it a second time.

**Cause.** Any file that was long enough passed for the cursor's own.

**Fix.** The line that ends at the cursor's place must be of a height that the cursor has passed. Python writes no such file.

**Cost.** One small read before each write.

**Test.** `an_older_cursor_does_not_repeat_the_lines_of_a_later_file_of_the_same_length`.
