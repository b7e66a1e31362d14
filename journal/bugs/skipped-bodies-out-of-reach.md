# Some skipped bodies reach the archive only by `mend_from`

**Found by** a tester of [the fetch of skipped bodies](skipped-bodies-miss-the-archive.md). A peer had dropped its old signatures, or had moved its old bodies to its own archive. It answered 200 for an old payment, while a new pruning node showed 17 gaps and answered 410.

**Cause.** `run_to_archive` asks only for signed bodies, and peers offer only what is on their disks. Besides, [the cap on unfinished epochs](unfinished-epochs-filled-the-disk.md) stops the fetch while the node holds parts of three that no peer can complete.

**Open.** It was found just before the release, and no fix was tried. The gap is shown. With the peer in `mend_from`, the tester's node got the bodies.

**Tests.** `known_limit_a_pruning_node_archives_skipped_bodies_that_its_peer_has_without_signatures` and `known_limit_skipped_epochs_that_stay_unfinished_hold_up_no_other`. Bodies in a peer's own archive have none.

**Ended** after 0.3, by [the new layout and the reconciler](../archive-reconciler.md). A node now asks peers for exactly what its archive lacks, with or without signatures, and peers answer from their archives. Of the epochs with holes, the disk keeps only the newest three.
