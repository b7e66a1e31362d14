# Copies on or from a FUSE mount passed for the original record

A tester of the known limits showed a backup on bindfs forking the chain. Another showed a home that was copied from bindfs to ext4 signing beside its original.

**Cause.** Where inodes may change at each mount, the record stored no file id, and a record with none was never a copy. The check failed open, with no warning.

**Fix.** A signer, and a validator with key files, refuse such a file system. They also refuse one with no birth times, since a restored file often gets the inode of the deleted one.
A node with a signer starts there, and counts its own record as a copy, because the guard decides. A record that was made with no id, and has one now, is a copy.

**Weighed and not taken.** Counting every such record as lost would halt those networks after each power cut. The way out is a variable and no setting, because 0.4.0 refuses unknown settings.

**Cost.** Such validators must move, or set the variable, before they upgrade.

**Test.** `a_disk_that_cannot_tell_copies_is_refused_and_a_record_that_leaves_it_is_a_copy`, on ramfs. NFS was not tried.
