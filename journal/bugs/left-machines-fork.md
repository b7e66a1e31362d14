# Machines that validators had left forked the chain

Testers of consensus and of the known limits showed three ways on real processes.

## At vacant seats

**How it showed.** Two validators had moved under version 4. Their old machines started beside a validator that had been down since the raise, and took the vacant seats. In another run, one old machine took a seat that was still vacant 40 blocks after the raise.

**Cause.** An intact record counted as lost only if a peer showed a vote that it lacked, from the last three heights and the present committee.

**Fix.** Peers now keep each member's latest vote however old it is, and such a vote counts if its keys are still the member's. The last block's certificate counts too, which helps when all peers have restarted.
That certificate has a quorum's votes. So unless that block changed their keys, the left machines that it fails to stop weigh under a third.

**Cost.** A validator that was rolled back with no trace is now found out more often, and then needs `resume` in a halt. One story of the simulator had relied on such a node's vote.

## After a move in a halt

**How it showed.** Two homes were copied and resumed in a halt. Much later the originals started beside a validator that had been down since then, and committed other blocks.

**Cause.** A resumed process signs under the old machine's id, so the old record lacks votes of its own heights for good. The manual called that move safe.

**Fix.** `keyturn record` moves a record with no `resume`. The new machine names its own record's file, the old one makes its record void and only then hands out the contents for that one file, and taking them replaces the file. So at most one intact record exists, wherever the steps stop.
A single command that printed a ticket was weighed, but two copies could both have used the ticket.

A tester of forks found that sending to a full disk cost the record. All but the file's last byte is now written before the record is made void.

**Left open.** An operator who resumes a copy and keeps the old record can still get this fork, and [no node can tell](../rollbacks-with-no-trace.md). `resume` and the manual now say to delete that record.

**Tests.** `left_machines_beside_a_restarted_laggard_commit_nothing_at_vacant_seats`, `a_left_machine_does_not_take_a_seat_that_is_still_vacant_long_after_the_raise`,
`a_record_that_is_sent_is_intact_in_one_place_and_only_once`, `a_needed_validator_whose_record_is_sent_votes_by_itself_and_its_old_home_does_not`.
