# A node that ran on never heard that its signer was restored, or that its standby had voted

**Found by** a tester who checked a record of clients' requests under faults.

**How it showed.**
- Standbys at a second site took over and settled a payment. That site was lost, and its two signers were restored from backups. The first nodes had run all along, and at once committed other blocks at the same heights. The receipt was void.
- A node returned after its standby's turn, and the signer's first answer to it was lost. It voted without the guard's votes, took them for a twin's, and kept the lease. The chain halted. Release 194854a does that too.

**Cause.** A node reads the guard only at its start. The signer told it to restart just once, when the process that it served changed, and went by a file that is restored with the guard.

**Fix.** A signer signs only for a process that took the guard at its start, from this run of the signer. That fact is kept in memory alone. Any other process is told to restart each time that it asks.
A signer of an earlier release cannot do that, so a node restarts once any renewal with it has failed.

**Tests.** `a_signer_that_has_started_again_has_its_running_node_restart_and_read_the_guard`, `a_node_that_is_served_again_after_its_standby_is_told_so_until_it_has_restarted`,
`a_node_that_has_missed_an_answer_of_an_old_signer_does_not_go_on`, and the stories `a_node_that_ran_on_counts_its_record_as_lost_once_its_signer_is_restored_from_a_copy` and
`a_node_that_misses_the_answer_which_tells_of_its_standbys_turn_still_takes_those_votes`. The simulator's signer never restarted, and no renewal's answer was lost. Storms now do both.
The first story of a lost answer passed without the fix: only a node that was paused asks its peers, and so meets the votes.

**Cost.** Each restart of a signer restarts its node, which then waits as after any start: two blocks, or a stall.

**What lost.** To restart the node only if the guard is known to be a copy. A volume's snapshot leaves no trace, but the node's own record and its peers can show what it lacks, and those are consulted at a start.

**What is left.** A node of an earlier release does not say whether it is starting, so it is still told only once. Beside an intact guard it is not restarted, since that ended nodes of release 0.2 in an upgrade.
