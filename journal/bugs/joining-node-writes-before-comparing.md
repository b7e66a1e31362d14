# A joining node writes into the archive of another history

**Found by** a tester of archives.

**How it showed.** A node joined a second history from a checkpoint, over a slow link, and named the first history's archive. It added its own epochs above that archive's end, whose audit then said `missing`. No object changed. An archive that is longer than the node's history was not tried.

**Cause.** By reading: `require_same_history` cannot compare headers that the node has yet to fetch, and `compare_histories` lets the task run all the same.

**Fix.** The uploader waits until it can compare, and its status says so.

**Cost.** A node that has skipped past the archive's end uploads and prunes nothing until it has checked the old headers.

**Test.** `a_node_that_had_skipped_the_past_uploads_only_once_it_can_compare_its_archive`.
