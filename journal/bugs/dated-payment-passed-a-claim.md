# A dated payment passed the claim of a transaction

**Found by** reading [the design of claims](../claims-of-transactions.md). A gateway paid a pacs.008 from a dated account. A window later, `transfer` paid it again under its eight-letter `BIC/TXID`.

**Cause.** The chain holds a claim's reference against dated payments for only one window. [The clients' index](dated-retry-paid-twice.md) left the claim out, since that is a rejected order.

**Fix.** Both clients count a claim as a use of its reference, and refuse with `reused`. They know it by its memo, its outcome and its lack of a `created`. Any other rejected payment still leaves its reference free.

**Tests.** `a_dated_transfer_under_the_short_bic_of_an_old_transaction_is_refused` and `test_the_claim_of_a_transaction_keeps_its_reference_from_a_dated_payment`.
