# A lower limit let one bank use up another's quota

**Found by** a tester of the schedule.

**How it showed.** With 12 accounts and a new limit of 18, each of two banks was given a quota of 6. One took the 6 places that were left.

**Cause.** The quotas divide three quarters of the limit, whatever exists already. That formula decides verdicts, so another would take a protocol version.

**Fix.** A node's API refuses to propose or approve a lower limit, or an end to the list of openers, if the quotas would then promise more than the room that is left. The ledger's
own code works that out. The chain's verdicts do not change.

**Tests.** `a_limit_that_leaves_no_room_for_its_quotas_is_refused`, `a_limit_is_not_approved_once_new_accounts_have_left_no_room_for_its_quotas`.

**What that left.** Accounts that are opened between the approvals and the activation, and a proposal through a node of an earlier release.
From [version 6](../version-6.md) the chain makes the same check at the proposal, at the cut-off and in the epoch's last block. The tests are `the_chain_refuses_a_limit_that_is_overbooked_when_it_is_proposed` and
`a_lower_limit_does_not_activate_once_openings_have_left_no_room_for_its_quotas`, and the simulator's judge checks every new limit. The cost is that an opener can stop a tight limit by filling it first. A list of openers cannot be stopped so.

**Why nodes cannot close it on earlier versions.** From the lock-in to the activation nothing can stop the change, and the chain settles every opening that the old limit allows, from any lane.
Honest nodes could refuse such openings, but one faulty validator would bring them in, and banks would be refused what the rules in force give them.
To refuse every lower limit that openings could overbook would refuse all of them. `only_from_version_6_openings_before_a_lower_limit_leave_each_bank_its_quota` shows it.
