# A new node gave a shared archive another id

**Found by** a tester of custody. One bit of `.id` flipped, and a new follower started before any old node had looked. All old nodes then refused the archive for good.

**Cause.** A node with no id of its own named any archive that had none.

**Fix.** A node that joins an archive which other nodes have filled works with no id, as it does in one of an earlier release, and takes the id when it is back. It makes one up only after two epochs and an hour.

**What was not chosen.** Old nodes could accept another id where they find their indexes. But so they would in a second archive that other nodes have filled, which may have gaps.

**Cost.** For that time, the new node knows its archive only by its indexes.

**Test.** `a_new_node_leaves_a_lost_id_to_the_nodes_that_know_it`.
