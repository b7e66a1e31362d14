# A node vouched for history that it had lost

**Found by** the tester of the fixes to history. The fix for pruning the last copy had brought it in. A tester of the operator's tools showed the same of a keeper's own disk.

**How it showed.** A node showed that its archive was lost, and a peer with no archive went on to prune the last copy on its word. It did so too if only one object was
gone and the node had not noticed, or if a body had rotted on the disk of a node that keeps all.

**Cause.** What a node told peers was what it had once seen, however long ago.

**Fix.** That answer now only tells a peer whom to ask. The peer then names the epochs that it would prune. The node reads them back from its disk or its archive, and promises what it
has read in the last minute. A reading that finds damage has it mended, on a disk from the very peer that asked. When the archive is out of reach, the node claims none of it.

A reading opens the file anew, since one that was removed can still be open. Claiming nothing of an archive would have been less code. But it leaves the disk's rot, and a network in which only some nodes have the archive could never prune the others.

**Tests.** `no_peer_prunes_what_an_archive_has_lost_unnoticed`, `no_peer_prunes_what_has_rotted_unnoticed_on_its_keepers_disk`,
`a_store_promises_nothing_of_a_removed_file_that_it_still_has_open`, `a_store_promises_only_what_it_has_read_back_since_a_peer_asked`, `a_node_whose_archive_is_gone_lets_no_peer_prune`.

**Cost.** A new request between peers, which no release had to know. Each keeper that is asked reads each epoch once more, at most 16 MB a block from its disk, and from its archive only when it has no other work there.
Pruning comes that much later. The disk's bodies are checked by their checksums, and may come from the system's cache.
