# Two followers with one `--out` wrote over each other's lines

**Found by** a tester of a treasury's tools. Two runs of `account follow`, for two accounts, started together with one new file. Both reported a payment, and the file had one line.

**Cause.** Only the cursor was locked. Each run saw an empty file, and wrote at its start.

**Fix.** The output is locked too, and again after a rotation. The second run is refused, as it already was if it came later.

**Cost.** A reader cannot take `flock` on the file while the command runs. A file system with no locks gets no protection.

**Test.** `a_second_follower_of_one_file_is_refused_also_after_a_rotation`. It checks the lock, and does not run the race.
