# An unreadable newest epoch stops all uploads

**Found by** a tester of archives.

**How it showed.** The store failed every read of the newest epoch, whole or half uploaded, or the listing of its folder. No later epoch was uploaded.

**Cause.** The node cannot tell whether that epoch is of its own history, so it writes nothing, and no later epoch comes to vouch for it. This came with the stricter comparison of histories.

**Fix.** Open, and none was tried before the release. Writing on could mix two histories. Mend the store, or give the node another archive.

**Test.** None. Two that were tried, with unreadable files in place of a failing store, did not fail as expected.
