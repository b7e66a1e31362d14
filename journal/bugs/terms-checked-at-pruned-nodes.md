# Open terms could not be checked at nodes that prune

**Found by** a tester who let a member default, had the node prune its blocks, and then checked the terms.

**How it showed.** Python's `check_terms` failed with `pruned` even once all holds were in place, while the command line said `ready`.

**Cause.** Python looked for each hold in its payer's whole statement.

**Fix.** It asks the log first, which outlasts the blocks.

**That fell short.** The log proves no absence. So every client still failed with `pruned` if a hold was missing and its payer had sent any order in a pruned block, or if a hold had ended in one.
Taking the nodes' word for `missing` was rejected: lying nodes could then show settled terms as `waiting`, and have them drawn up and paid again.

**The second fix** asks the state, which is never pruned.

| To prove | The state shows |
|---|---|
| That an account has not used a reference | It has added nothing to the log |
| That a hold is not open | Its payer has less money in holds than the leg's amount |
| That the terms have not settled | Another of their holds is open. One that is proved to have failed or to be missing also does, and so does a settler that is proved not to have made the next attempt |

A leg is `missing`, or `ended` if the log has its hold, only with both of the last two proofs. The last is read after all others. Otherwise terms that settle during the check would show one hold open and one ended, and be called `failed`.
Any other leg is `unproved`, and the check still lists what it knows of the rest.

The same work showed that the command line called terms `failed` if a dated payer had made a payment with a `created` under its hold's reference. Such a payment leaves the reference free.

**What is left.** The state cannot answer for a payer whose other holds cover the leg's amount, or for terms with no open hold. That takes a proof of absence from the log, and so a new protocol version.
Nodes that hide the entry of a hold that has ended or was rejected can have it called `missing`. The terms are then unsettled, as the check says, but will never be ready.

**Tests.** `test_a_check_of_terms_finds_holds_whose_blocks_are_pruned`, `test_a_check_of_terms_names_a_defaulter_whose_statement_is_pruned`, `a_check_at_pruned_nodes_says_what_the_state_proves_and_no_more`, in Python too,
`test_terms_that_settle_during_a_check_at_pruned_nodes_are_not_called_failed`, `a_dated_payment_under_the_reference_of_a_hold_leaves_that_hold_missing`.
