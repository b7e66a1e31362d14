# A signer with a full disk voted on, and then served nobody

**Found by** a tester of operators' tools.

**How it showed.** The signer's disk was full, and nothing showed it. After a kill of the active node, neither node was served.

**Cause.** The guard is written in place, but `served.json` was replaced by a new file at each change of process.

**Fix.** It is written in place too, with one sync where it took two. Only the process's id changes. A torn write gives an id that no process has, and so tells none that it was the last to be served.

**Test.** `a_takeover_makes_no_new_file_which_a_full_disk_would_refuse`.

**A start** failed on a full disk too, since it writes the guard as a new file. That is how a copy is told from the original, so it cannot be written in place.
The signer's directory now has a file `reserve` with up to 4 MiB of room beyond its end. A start frees that, and then takes back at most half of what is free. The test is `a_signer_starts_on_a_full_disk`.

**What is left.** The room that a start frees can go to others. A tester showed two ways. On ext4, if root has filled the disk, it goes to root's reserved blocks, which a signer with its own user may not use.
And a program that keeps filling the disk takes half of it at each start, so the eleventh fails. `known_limit_a_signer_starts_though_others_take_the_room_that_it_frees` shows the second.
A file system that reserves no room, such as ZFS, gains nothing, and neither does the first start after an upgrade. The signer then names the cause.
Writing into the reserved file itself would give no room up. But the guard, its mark and the fingerprints each need a new file, and an old file's blocks cannot be given a new identity.
