# A joining node writes into the archive of another history

**Found by** a tester of archives.

**How it showed.** A node joined a second history from a checkpoint, over a slow link, and named the first history's archive. It added its own epochs above that archive's end, whose audit then said `missing`. No object changed. An archive that is longer than the node's history was not tried.

**Cause.** By reading: `require_same_history` cannot compare headers that the node has yet to fetch, and `compare_histories` lets the task run all the same.

**Fix.** Open, and none was tried before the release. The uploader should wait until it can compare, but that stops uploads for every node that lacks its past, and there was no time to test it.

**Test.** None.
