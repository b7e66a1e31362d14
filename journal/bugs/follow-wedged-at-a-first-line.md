# A crash at the first line of a file stopped `account follow` for good

**Found by** a tester of wallets, by a kill and by power cuts. Each later start said that the file had been rotated.

**Cause.** The note that a line has begun is written before the line. An empty file beside such a note was taken for a new one.

**Fix.** The note names an empty file by its inode and time of birth, until its first line is on disk. Finding that very file empty shows that no line went out. A file system with no time of birth keeps the old refusal.

**Test.** `a_crash_just_before_the_first_line_of_a_file_is_no_rotation`.
