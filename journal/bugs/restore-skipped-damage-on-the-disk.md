# `restore` reported success and left damage on the disk

**Found by** a tester of archives. With one bit flipped in an old body, `restore` said `bodies_from: 1` and the gap stayed. A rotten genesis snapshot was reported as restored, and the node then exited.
A rotten frame in `sealed/` failed `restore`, though the archive had those headers.

**Cause.** `restore` took the store's list of what it holds on trust. The store finds damage only by a read, and forgets it with the process. Small tests missed it, since a start checks the last 2 MiB of a file.

**Fix.** `restore` reads back the headers, handovers, snapshots and bodies that the node holds, and takes the damaged ones again. An epoch is checked against its stored root, and a committee against its stored hash.
The schedule now starts from the node's own handovers.

**Cost.** A `restore` of a full node, or one that resumes, reads all that the node holds.

**Test.** `what_has_rotted_on_the_disk_is_restored_too`.
