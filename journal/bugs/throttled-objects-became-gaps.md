# A store that throttled some objects left lasting gaps

**Found by** a tester of custody. A bucket answered 503 under `bodies/` for a while. The node showed gaps and raised their alert for epochs after the store was well.

**Cause.** An object that the store fails to give while it gives others counts as rotten. With no other copy that became a gap, and one gap is tried again in each epoch.

**Fix.** Such an epoch is a failed task, which is tried again within about 30 s. Look-ups say `busy` meanwhile. A node that has another copy still replaces the object.
The first fix missed a snapshot that the scrub cannot read, and an index that a merge cannot read. Those are now failed tasks too. The merge's first failure has its children checked, which mends real rot.

**What was not chosen.** Telling rot from throttling by the status leaves out slow answers, and a 500 that passes.

**Cost.** An object that stays unreadable, with no other copy, gives `busy` and `KeyturnArchiveFailing` until it is deleted. It then becomes a gap. Each failed task holds up pruning for up to ten minutes.

**Tests.** `bodies_that_a_bucket_throttles_are_no_gap`, `a_snapshot_that_cannot_be_read_for_now_is_no_gap`, `an_index_that_a_merge_cannot_read_for_now_is_no_gap`.
