# A resend with the long form of a BIC paid again

**Found by** a tester of clients. JSON paid `ALDEDEFF/T1`, and the same transaction as a pacs.008 got `ACSC` for that payment. Its resend with `ALDEDEFFXXX` paid a second time.

**Cause.** The gateway asked the log only for the spelling of the message at hand.

**Fix.** A message with the long form also asks for the short one.

**Cost.** Such a message takes one look-up in the log if it has no UETR.

**Test.** `a_resend_with_the_long_bic_meets_the_payment_that_the_short_one_met`.

## The two routes still both paid

The same tester had both paid while one still waited in a halt, in a dated account before the index had the first, and after a JSON payment from before version 5. To the chain the two spellings are two references, and a read of the log sees none of those three.

**Fix.** The transaction first takes the other spelling with [a claim](../claims-of-transactions.md), which also gives the cost.

**Tests.** `a_retry_in_json_at_another_copy_does_not_pay_beside_a_waiting_transaction`, `a_claim_never_passes_for_the_outcome_of_its_transaction`, and the three whose names have `under_its_short_bic`.
