# `key retire` erased a key that a restore needed

**Found by** a tester of the operator's guides.

**How it showed.** The node's archive was failing, and the command erased the old key in silence. After the loss of all disks, the restored chain ended in that key's era, and stood for good.

**Cause.** The command asked only whether a later committee had committed a block.

**Fix.** It finds the first block after each key's last committee, and refuses while the node's archive ends before that.

**What remains.** A node knows nothing of exports. If it has no archive, the command prints the block that a backup must reach, and the guide says to export first.
Refusing every node with no archive would stop operators whose only copies are their nodes from erasing a key at all.

**Cost.** A key stays for up to an epoch longer.

**Test.** `a_key_stays_until_the_archive_has_a_block_that_no_longer_needs_it`.

**What that fix missed.** A second tester put the archive back from an older copy. The node reported that, but `archived` kept its height, and the key was erased. The command now refuses while the node reports any trouble with its archive.
A trouble that never ends, such as two histories, thus leaves the key to be removed by hand. By reading, a node that has just started and has yet to look over its archive still reports none.
The test is `a_key_stays_while_the_archive_is_an_older_copy`.
