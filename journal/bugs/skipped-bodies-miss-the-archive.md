# A pruning node left the blocks that it skipped out of its archive

**Found by** a tester of the ledger, once. A restored node with an archive of its own showed a gap of two epochs there.

**Cause.** A node that took a peer's snapshot fetched only the older bodies that its retention keeps, and the uploader asked no peer. The test shows that with a new node. A restored one that was a few hundred blocks behind left no gap.

**Fix.** The uploader tells the store which epochs it has never seen whole. When the backfill has nothing else to fetch, it takes the newest of those that peers can complete. The node uploads that epoch, reads it back and prunes it, and only then fetches the next.
Widening the backfill to all that the archive lacks was weighed first, and could fill a disk that is sized for the retention. What an archive loses of an epoch that the node has seen whole still needs `mend_from`, as do [some skipped bodies](skipped-bodies-out-of-reach.md).

**Cost.** A new pruning node with an empty archive pulls the whole history from its peers. While no peer offers such an epoch, the node asks about eight of them a second what they hold.

**Test.** `a_pruning_node_archives_the_bodies_that_it_skipped_by_a_snapshot`.

`a_lost_damaged_or_swapped_object_gives_no_wrong_answer_and_is_mended`, in `archives/damage.rs`, now kills its keeper before the last step. That step takes away the node's roots and an epoch's bodies, and expects "cannot say".
With no roots the node has never seen that epoch whole, so it would now fetch it from the keeper and close the gap. The assertions are the same.
