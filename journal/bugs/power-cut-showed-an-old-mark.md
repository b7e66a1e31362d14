# A power cut showed an old mark, and the record counted as a copy

**Found by** a tester of the core, who cut the power of disk images. It took ext4 with `data=writeback,nodelalloc`. The default options, XFS and Btrfs held.

**Cause.** Each vote writes a new mark and did not sync it. That mount makes the file's size and block durable before its data, and the block still held an earlier mark, which names another file. A second tester dumped such a mark.

**A first fix that did nothing.** We reserved the mark's room before the write, since reserved room reads as zeros. The script then passed, but so it did on the build before. The second tester showed that with `nodelalloc` the write itself turns the reserved extent into a written one. That call is deleted.

**Fix.** On ext4 with `data=writeback`, a mark is synced before it gets its name. The node reads the mode from `/proc/fs/ext4`.

| Not done | Why |
|---|---|
| Sync the mark on every mount | A second sync before every vote, for mounts that do not need it |
| Believe a mark that is far behind its record | A backup that copies the mark first looks the same |
| Refuse the mount | It would stop nodes that ran well on 0.4.0 |

**Cost.** On that mount, a second sync for each write of the record. A container that hides `/proc/fs` or `/sys/dev/block`, or that has its record on an overlay above such a mount, keeps the fault, which is on the safe side.

**Test.** `a_mark_is_synced_before_it_gets_its_name_only_where_a_power_cut_can_show_old_blocks` checks the call. With real cuts, the tester's script failed at the third and fourth cut before the fix, and passed four runs of 61 cuts with it.
