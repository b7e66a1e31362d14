# A rolled-back node voted below the end of its own archive

**Found by** a reader of the known limits.

**Cause.** Only `resume` looked at the archive. A volume's snapshot needs no `resume`.

**Fix.** A block after the open one shows that a quorum had stored the open one. So if the archive has such a block while a quorum stands still, disks were rolled back, and the node marks its record as lost. An archive that ends with the open block shows nothing, since a power cut can leave that.

**Cost.** A start in a halt waits until the archive has answered, and ten seconds at most. After that it votes, since the same power cut may have hit the archive. Whoever can write to the archive can have the node held back in a halt.

**Two bugs of the first fix,** both shown by a tester of the core.

- The wait ended at the first failed look, so an archive that was mounted five seconds after the start did not prevent the fork. Now only an answer ends it, and the node looks four times a second meanwhile.
- A node that merely lagged marked its intact record as lost, if wiped peers had synced up to its height. Their reports say that they lack blocks, which explains the stall. Leaving such a node to sign looked enough, and was not: of four rolled-back nodes the first to mark its record would explain the stall to the other three, who are a quorum. So a stall lets the node sign nothing below the archive's end, and it marks its record only if nobody explains the stall. If it was rolled back after all, the last certificate shows that once it has the blocks. Those that the certificate does not name are under a third of the weight, and count as faulty.

**Two more,** found by a second reader. An answer that came after the node had begun to sign revoked nothing, and a claim that was overdue let it sign with no look at the archive. The first matters while the halt goes on, as beside a validator that is held back: the rolled-back node then stood ready to complete the next quorum. Now a node below its archive's end never signs on the strength of a stall, and its claim does not age there. An operator's `resume`, a guard that knows all votes, and a seat under the node's present id are left alone.

**Its cost.** A node that resumed in a halt, and lags two blocks behind a shared archive before it has the seat, stops signing. It needs no operator, and at worst waits for one more stall.

**What is left.** Once other blocks have committed, the fork has happened. We weighed stopping a node that has its seat when its archive is ahead, and did not: every node that lags beside a shared archive looks the same. It reports two histories. Three tests that need such a fork now bring the archive back only once the node has its seat.

**Tests.** `a_snapshot_that_has_begun_to_vote_stops_once_its_archive_answers`, `an_archive_that_answers_late_holds_back_a_node_that_has_begun_to_sign`, `a_claim_is_overdue_only_from_the_end_of_the_archive_on`, `a_snapshot_from_before_the_archives_end_is_held_back_and_stays_so`, `a_snapshot_is_held_back_by_an_archive_that_comes_up_after_its_first_look` and `a_node_that_lags_beside_wiped_ones_keeps_its_record_and_votes_once_it_has_the_blocks`.
