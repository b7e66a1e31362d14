# The simulator waited for a change that was rightly postponed

**Found by** the simulator, in seed 85026002 of the code of that time.

**How it showed.** Blocks kept committing, but a new member was never added.

**Cause.** The applicant had lost its signing record, and two liars of seven did not report ready, so the change needed it. Such a node [does not report](../forgetting-votes.md), since it would be held back at the activation.
The simulated operators never did what real ones must, which is to run `join` again.

**Fix.** In the calm, after two postponements, they now give such an applicant a new record. The node is unchanged.

**Test.** `known_limit_before_version_5_a_needed_newcomer_that_has_lost_its_record_is_seated` shows the wait. That seed takes another course on today's code.
