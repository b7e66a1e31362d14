# A node was resumed minutes after `resume` had failed

**Found by** a tester of archives.

**How it showed.** The store left one read unanswered. `resume` timed out, and three minutes later the node began to vote. Also, `resume` was refused for up to 30 s after an outage had ended.

**Cause.** The uploader read the request between tasks, and it never lapsed. It also shortened its pause only after it had slept.

**Fix.** The request stays in its file until the node grants it, and counts only while the command has that file locked. Whoever removes the file decides, so a failing command can say which happened. An earlier release's command takes no lock, and its request lapses after 10 s. The pause is shortened before the sleep. `resume` still waits for the uploader's current task, as `known_limit_resume_does_not_wait_behind_a_read_that_hangs` shows.

**Test.** `a_request_to_resume_lapses_when_its_command_fails`. The pause, a killed command and an earlier release's command have none.

**Ended** after 0.3, by [the new layout and the reconciler](../archive-reconciler.md). The survey for `resume` now runs beside any other work. The test is `resume_does_not_wait_behind_a_read_that_hangs`.
