# An unreadable newest epoch stops all uploads

**Found by** a tester of archives.

**How it showed.** The store failed every read of the newest epoch, whole or half uploaded, or the listing of its folder. No later epoch was uploaded.

**Cause.** The node cannot tell whether that epoch is of its own history, so it writes nothing, and no later epoch comes to vouch for it. This came with the stricter comparison of histories.

**Fix.** Open, and none was tried before the release. Writing on could mix two histories. Mend the store, or give the node another archive.

**Test.** `known_limit_uploads_go_on_above_a_newest_epoch_that_cannot_be_read` is expected to fail.

**Ended** after 0.3, by [the new layout and the reconciler](../archive-reconciler.md). A node no longer needs to know whose history an epoch is before it writes. The test is `uploads_go_on_above_a_newest_epoch_that_cannot_be_read`.
