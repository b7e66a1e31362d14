# After a kill, the results called paid rows `not_sent`

**Found by** a tester of a treasury's tools. `pay` stopped for a short balance. Its next run sent the rows and was killed, which left the first run's results.

**Cause.** Results were written only at the end.

**Fix.** A file of results that exists is also written before anything is sent, with each open row as `unknown`.

**Cost.** One more write. If that fails, nothing is sent.

**Test.** `a_kill_leaves_no_results_that_call_a_sent_row_not_sent`.
