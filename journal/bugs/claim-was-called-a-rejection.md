# A transaction under way was called rejected

**Found by** a tester of the clients, at nodes that prune. A gateway died after a transaction's claim. Look-ups gave that claim as the outcome, `rejected`, and the resend then settled.

**Cause.** With no statement, a look-up returned the first order that a node showed under any spelling, with no test for a claim.

**Fix.** [All that a look-up finds](../the-names-of-a-payment.md#the-design) passes one test for claims and one ranking. This case now gets `pruned`.

**Cost.** None.

**Test.** `with_its_statement_pruned_a_claim_is_not_taken_for_the_outcome_of_its_transaction`.
