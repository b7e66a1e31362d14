# One validator whose clock was 9 s fast had every credit transfer rejected

**Found by** a reader of the code, and shown by a tester of clocks.

**Cause.** A leader corrected its clock only beyond 10 s from the common time, and a block's time never falls. So one fast leader kept the time 8 s ahead, and a transfer has 7.

**Fix.** A leader proposes at most 1 s above the common time. Voters are unchanged, so they take the leaders of release 0.5.0. [The decision](../one-present.md) has the options.

**Cost.** A node asks again for a clock that looks over 1 s slow, where it asked from 10 s. A lying leader can still put the time 20 s ahead.

**Test.** `one_clock_that_is_some_seconds_off_moves_the_time_by_about_one`.

## What a second tester found

**One slow validator of two stopped all credit transfers,** which release 0.5.0 had settled. The common time is the lower median, so the right leader was held 8 s back, and gateways took their own clocks for wrong.
A leader that hears a quorum now goes by the upper median. Wrong clocks are under half of a quorum, so the bound of 1 s still holds.
Two validators cannot tell a slow clock from a fast one. So one of two that is up to 10 s fast moves the time again, as in release 0.5.0.
The test is `one_slow_clock_of_two_does_not_hold_the_time_back`.

**A leader that was 18 s fast went by its own clock while two others restarted,** since it lost the common time with their links. It now keeps its bound until it hears enough clocks again, or its own is set.
With no common time a leader uses that bound only in the fast rounds, in which voters refuse an old time. So a stale bound costs a round at most.
The test is `a_fast_leader_that_loses_its_quorum_does_not_put_the_time_ahead`.

**What remains,** by reading: a fast validator that has itself just started, and leads before it has heard enough clocks, has no bound.
