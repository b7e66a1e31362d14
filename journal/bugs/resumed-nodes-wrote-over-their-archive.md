# Resumed nodes wrote over the certified history in their archive

**Found by** a tester of custody. All four validators lost `data/`, and were resumed as the manual said. They certified other blocks, and replaced the archive's as damage. An audit then passed with none of 200 payments.

**Cause.** The uploader took any headers but its own for damage, whether or not their seal was valid, and wrote the bodies before it looked at them. Neither `status` nor `resume` knew of blocks above the node's last.

**Fix.** A halted node with a lost record says in `archive_trouble` that its archive has later blocks, and `resume` then refuses and names `restore`. Since a rollback with no trace needs no `resume`,
the uploader also compares the last epoch that both have before it writes anything, and each epoch before it first uploads it. If they differ, it goes back to one that its own committee has sealed,
as two histories can have other committees later. If there is one, the archive counts as away.

A tester's script then resumed a lone validator just after its start, and was not refused. The status named the archive's lead only in a stall, and only once the archive was surveyed. It now does so whenever the node is held back,
and `resume` waits up to 10 s for that survey.

**What is left.** Headers that could not be read [defeated both guards](unread-headers-counted-as-none.md) at first. Two halves of a fork that share an archive and both still run can [mix one epoch's bodies](fork-halves-share-an-archive.md).

**Cost.** Two or three requests an epoch. Headers that were forged with a past quorum's keys are no longer mended by a new node, which stops uploading and alerts.

**Test.** `a_node_that_is_behind_its_archive_is_not_resumed_and_never_writes_over_that_history`.
