# `key register` and `key claim` reported success, and the validator got no vote

**Found by** testers of the schedule and of leads.

**How it showed, and why.**

| Seen | Cause | Fix |
|---|---|---|
| Both commands sent nothing if an open proposal named the key | Any state of a key counted as done | A key that is only proposed does not count |
| A claim was erased, with its grant, at the next cut-off | A step that adds a scheme takes all keys from a member that is not keyed yet | `claim` is refused while such a step is pending |
| `--wait` passed a key that the node could not open | It read `voting` of the height before the activation | It needs a vote above that height |
| `--wait` through another validator's node passed a node that was down | It asked nothing about the home's node | That other node must see its votes (`wait_for_a_key_through_another_node_fails_until_the_homes_own_votes`) |

**Tests.** `a_key_that_is_only_proposed_does_not_count_as_registered`, `a_claim_that_the_pending_step_would_erase_is_refused`,
`wait_for_a_key_does_not_take_the_votes_of_an_earlier_height`.

**A step that was approved after the claim,** and before the same cut-off, still erased it. That is the chain's rule, and it stays. A node's API now refuses to propose or approve such a step until the cut-off has
passed, by the ledger's own code. Approvals can be on their way, or come through a node of an earlier release. So while such a step is open, `key claim` watches 20 more blocks, and if the step has a quorum,
it waits for the cut-off and reports what became of the keys. The tests are `a_step_is_known_to_erase_a_claim_just_when_it_would` and `a_claim_outlasts_a_step_that_is_proposed_just_after_it`.

**Cost.** A claim puts off a step that is not yet approved by up to one epoch, once for each grant. A quorum that approves through nodes of an earlier release can still erase a claim later.

**What lost.** Nodes that hold back their readiness while a claim waits. A granted validator could then postpone a step that a quorum has already approved.
