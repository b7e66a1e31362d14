# A pruning node leaves the blocks that it skips out of its archive

**Found by** a tester of the ledger, once. A restored node with an archive of its own showed a gap of two epochs there.

**Cause.** A node that takes a peer's snapshot fetches only the older bodies that its retention keeps, and the uploader asks no peer. The test shows that with a new node. A restored one that was a few hundred blocks behind left no gap.

**Open.** The gap is shown and alerted, the node lets no peer prune those epochs, and `mend_from` fills it from any node's API.
Widening the backfill to all that the archive lacks was weighed, and not built. It fetches newest first while uploads go oldest first, so a new node with an empty archive could fill a disk that is sized for its retention.
A fix needs the uploader to ask peers for one epoch at a time.

**Test,** expected to fail: `known_limit_a_pruning_node_archives_the_bodies_that_it_skipped_by_a_snapshot`.
