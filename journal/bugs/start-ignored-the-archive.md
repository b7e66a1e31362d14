# A rolled-back node voted below the end of its own archive

**Found by** a reader of the known limits.

**Cause.** Only `resume` looked at the archive. A volume's snapshot needs no `resume`.

**Fix.** A block after the open one shows that a quorum had stored the open one. So if the archive has such a block while a quorum stands still, disks were rolled back, and the node marks its record as lost. An archive that ends with the open block shows nothing, since a power cut can leave that.

**Cost.** A start in a halt waits until the archive has answered or failed, and ten seconds at most. After that it votes, since the same power cut may have hit the archive. Whoever can write to the archive can have the node held back in a halt.

**Test.** `a_snapshot_from_before_the_archives_end_is_held_back_and_stays_so`.
