# Readers of old statements use up a node's open files

**Found by** a tester of history. With a limit of 512 open files, eight clients that read archived statements ended a node within 30 s.

**Cause.** Eight reading threads made up to 64 requests each, and the division of open files counted none of those sockets.

**Fix.** Look-ups together, and uploads together, have at most one request under way for each 64 files of the limit. With the shipped unit's limit that is 512, as before.

**Cost.** At a limit of 1,024 it is 16, so old statements come more slowly there. That was not measured.

**Test.** `readers_together_hold_no_more_sockets_than_their_limit`. The tester's script depends on timing, so the test counts connections at a mock.
