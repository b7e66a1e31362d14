# `key register` and `key claim` reported success, and the validator got no vote

**Found by** testers of the schedule and of leads.

**How it showed, and why.**

| Seen | Cause | Fix |
|---|---|---|
| Both commands sent nothing if an open proposal named the key | Any state of a key counted as done | A key that is only proposed does not count |
| A claim was erased, with its grant, at the next cut-off | A step that adds a scheme takes all keys from a member that is not keyed yet | `claim` is refused while such a step is pending |
| `--wait` passed a key that the node could not open | It read `voting` of the height before the activation | It needs a vote above that height |

**Tests.** `a_key_that_is_only_proposed_does_not_count_as_registered`, `a_claim_that_the_pending_step_would_erase_is_refused`,
`wait_for_a_key_does_not_take_the_votes_of_an_earlier_height`.

**What is left.** A step that is approved after the claim, and before the same cut-off, still erases it. That is the chain's rule, and changing it takes a protocol version.
