# Backups that were restored in a stall forked the chain

It was a known issue. Testers of recorded runs and of the operator's tools showed it on real processes.

**How it showed.** Two of four nodes were restored from copies of `data/` beside a laggard. They voted with no warning, and an acknowledged payment was
gone. A signer that was restored signed a second proposal, and commit after skip, in one round.

**Cause.** A backup holds a whole record, so it looked like the disk after a power cut.

**Fix.** Each start already wrote the record as a new file. That file now holds its own inode and birth time, in a place that earlier releases skip, and a
record that names another file is lost. Device numbers and change times are left out, since reboots and `chown` alter them. So are file systems that may
number their files anew at each mount. This check had once been rejected as a replacement for asking peers. It is now an addition to that.

**Tests.** `a_backup_that_is_copied_back_is_held_back_in_a_stall`, `a_guard_that_was_copied_back_is_held_back_in_a_stall_also_after_a_restart`,
`a_copy_is_lost_and_keeps_its_votes_and_a_record_that_was_moved_is_not`. Only ext4 was tried.

**What has no fix.** In one run all nodes lose power. In another their volumes are snapshotted at that moment, the chain goes on, and a quorum is rolled
back. That quorum finds the same bytes in the same files, and must resume in the first run. The same holds for a directory that is moved back.

**Weighed and not taken.** A backup that is written over the record in place, with no start in between, keeps the inode. Its change time would show it, but
so would a container's `chown` at each mount. A file whose name counts the writes would show it too, but would vanish under every running backup.

**Cost.** A home that is moved to another disk during a halt needs `resume`.

**Expected to fail:** `known_limit_a_quorum_that_is_rolled_back_with_no_trace_does_not_fork`.
