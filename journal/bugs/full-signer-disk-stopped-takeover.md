# A signer with a full disk voted on, and then served nobody

**Found by** a tester of operators' tools.

**How it showed.** The signer's disk was full, and nothing showed it. After a kill of the active node, neither node was served.

**Cause.** The guard is written in place, but `served.json` was replaced by a new file at each change of process.

**Fix.** It is written in place too, with one sync where it took two. Only the process's id changes. A torn write gives an id that no process has, and so tells none that it was the last to be served.

**Test.** `a_takeover_makes_no_new_file_which_a_full_disk_would_refuse`.

**A start** failed on a full disk too, since it writes the guard as a new file. That is how a copy is told from the original, so it cannot be written in place.
The signer's directory now has a file `reserve` with up to 4 MiB of room beyond its end. A start frees that, and then takes back at most half of what is free. The test is `a_signer_starts_on_a_full_disk`.

**What is left.** Another program can take the room in the moment when it is free. A file system that reserves no room, such as ZFS, gains nothing, and neither does the first start after an upgrade. The signer then names the cause.
