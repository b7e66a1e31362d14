# A backup that was written over the signing record in place forked the chain

A tester of the known limits showed it on real processes, for nodes and for a signer.

**How it showed.** `cp -a BACKUP/. HOME` restored two of four validators beside a laggard. They voted with no `resume`, and replaced a block that had a receipt.

**Cause.** A record names its own inode and birth time, and gets a new file only at a start. Writing in place keeps both.

**Fix.** `signing.mark` now gets a new file after every synced write of the record, and names that file. A backup's mark so names a file that is gone. If the backup leaves the mark out, the present mark names a later frame than the record has.
A power cut leaves an earlier mark in its own file, or an empty one, and neither counts. Release 0.4.0 reads the mark's first frame as before, and a mark of another start's record is ignored, so a rollback and a return work.

**Weighed and not taken.**

- Change times. `fdatasync` does not sync them and `chown` moves them, so a power cut or a container's start would halt the chain.
- A counter in a file's name. `rsync --delete` rolls it back, and the file would vanish under every running backup.
- A counter in the name of an extended attribute. `rsync -X` rolls it back.
- A new file only once a height. A backup from a halt would then hide the very votes that ended the halt.

**Cost.** Each write of the record also creates and renames a small file, with no sync. A backup of a running node that includes `signing.*` can meet the mark's draft just as it goes.
On a full disk the mark is written in place, so that a signer goes on. A backup that is both taken and put back within such a time is not noticed.

**Tests.** `a_backup_that_is_written_over_the_files_in_place_is_lost_after_a_single_vote`, `a_guard_whose_backup_is_written_over_it_in_place_is_held_back_in_a_stall`,
`a_backup_that_is_written_in_place_is_held_back_and_a_change_of_owner_is_not`, `no_mark_that_a_power_cut_can_leave_counts_against_the_record`.
