# A rolled-back node voted below the end of its own archive

**Found by** a reader of the known limits.

**Cause.** Only `resume` looked at the archive. A volume's snapshot needs no `resume`.

**Fix.** A block after the open one shows that a quorum had stored the open one. So if the archive has such a block while a quorum stands still, disks were rolled back, and the node marks its record as lost. An archive that ends with the open block shows nothing, since a power cut can leave that.

**Cost.** A start in a halt waits until the archive has answered, and ten seconds at most. After that it votes, since the same power cut may have hit the archive. Whoever can write to the archive can have the node held back in a halt.

**Two bugs of the first fix,** both shown by a tester of the core.

- The wait ended at the first failed look, so an archive that was mounted five seconds after the start did not prevent the fork. Now only an answer ends it, and the node looks four times a second meanwhile.
- A node that merely lagged marked its intact record as lost, if wiped peers had synced up to its height. Their reports say that they lack blocks, which explains the stall. Leaving such a node to sign looked enough, and was not: of four rolled-back nodes the first to mark its record would explain the stall to the other three, who are a quorum. So a stall lets the node sign nothing below the archive's end, and it marks its record only if nobody explains the stall. If it was rolled back after all, the last certificate shows that once it has the blocks. Those that the certificate does not name are under a third of the weight, and count as faulty.

**What is left,** by a second reader. An answer that comes after the node has begun to sign revokes nothing, and a claim that is overdue lets it sign with no look at the archive.

**Tests.** `a_snapshot_from_before_the_archives_end_is_held_back_and_stays_so`, `a_snapshot_is_held_back_by_an_archive_that_comes_up_after_its_first_look` and `a_node_that_lags_beside_wiped_ones_keeps_its_record_and_votes_once_it_has_the_blocks`.
