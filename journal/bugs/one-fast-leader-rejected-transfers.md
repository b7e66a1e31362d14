# One validator whose clock was 9 s fast had every credit transfer rejected

**Found by** a reader of the code, and shown by a tester of clocks.

**Cause.** A leader corrected its clock only beyond 10 s from the common time, and a block's time never falls. So one fast leader kept the time 8 s ahead, and a transfer has 7.

**Fix.** A leader proposes at most 1 s above the common time. Voters are unchanged, so they take the leaders of release 0.5.0. [The decision](../one-present.md) has the options.

**Cost.** A node asks again for a clock that looks over 1 s slow, where it asked from 10 s. A lying leader can still put the time 20 s ahead.

**Test.** `one_clock_that_is_some_seconds_off_moves_the_time_by_about_one`.
