# One failing name in the store stopped all uploads

**Found by** a tester of archives.

**How it showed.** The store answered 500 for the headers of the next epoch, which nobody had written. The node uploaded no later epoch, even after the ten minutes that the manual allows.

**Cause.** Since [an earlier fix](unread-headers-counted-as-none.md), the survey counted that name as a whole epoch. The comparison of histories, which comes before every task, then failed on it.

**Fix.** An epoch that the node has passed does not count as the archive's last if neither its headers nor its bodies are listed. Its own upload still fails, and waits aside like any other.

**Cost.** One more listing in that case.

**Test.** `a_failing_name_of_headers_that_nobody_has_written_holds_up_no_other_work`.
