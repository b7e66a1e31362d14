# A power cut showed an old mark, and the record counted as a copy

**Found by** a tester of the core, who cut the power of disk images. It took ext4 with `data=writeback,nodelalloc`. The default options, XFS and Btrfs held.

**Cause.** Each vote writes a new mark and does not sync it. That mount makes the file's size and block durable before its data, and the block still held an earlier mark, which names another file. This is inferred: nobody dumped the mark.

**Fix.** The mark's room is reserved before it is written, and reserved room reads as zeros until the data is there. A file system that cannot reserve room, such as one in the format of ext3, keeps the fault, which is on the safe side.

**Cost.** One more system call for each write of the record.

**Test.** `a_marks_room_is_reserved_before_it_is_written_so_that_no_old_block_can_show` checks only the order of the calls.

**Not confirmed.** The tester's script failed in three of three runs. Two later runs of 70 cuts passed on the build before the fix, as did two on the build with it. So no run shows that the fix is what helps.
