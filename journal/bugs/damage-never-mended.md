# Damage was never mended, though a good copy existed

**Found by** a tester of history, and one who followed the leads.

**How it showed.** MinIO fails each read of an object that has rotted. The node took that for an outage, never mended it, and uploaded nothing later. `mend_from` ignored a replica's `unsigned/`.
Old snapshots and bytes after an object's end were never looked at, and `export` skipped genesis accounts whose first object was listed.

**Cause.** Only an absent or changed object counted as damage, and the uploader always began again with the task that had failed.

**Fix.** For a writer, an object is unreadable if it fails twice while the genesis file or the id can be read. That guess can be wrong, so such an object is replaced only once every later frame of its series is elsewhere.
A task that fails while the store works waits aside. Mirrors supply both kinds of body, go on past one that they lack, and supply snapshots, which the scrub now checks. An export counts the parts of the genesis accounts.

**Tests.** `an_unreadable_object_is_replaced_only_once_all_that_it_may_hold_is_elsewhere`, `bytes_after_the_last_frame_are_reported_and_mended_with_no_other_copy`,
`an_export_keeps_bodies_without_signatures_and_mends_an_archive_that_has_lost_them`, `a_damaged_snapshot_is_shown_and_is_mended_from_another_archive`.

**What failed.** At first any failed task waited aside at once. After a spell of refused writes the node then pruned later epochs before earlier ones had an index, and look-ups across those answered 410.
The two tests against MinIO caught that. Pruning now passes a failed task only once that has failed three times, each just after another task wrote.

**Cost.** The scrub also reads one snapshot an epoch. It checks a snapshot's checksums and number of parts, and leaves its hashes to whoever loads it.
