# A transaction got RJCT, and an older gateway then paid it

**Found by** a tester who checked clients' records. JSON had paid another amount under `ALDEDEFF/1001`, so the transaction with that `TxId` got `AM05`. A gateway of 0.4.0 paid its resend.

**Cause.** The rejection rested on the payment under the short spelling, and left the transaction's own reference free. Release 0.4.0 knows only that one.

**Fix.** The gateway cancels the reference before it gives such a rejection. If a payment has come first there, that decides. A cancellation does not outrank an earlier payment under the short spelling, whose own transaction so keeps its `ACSC`.

**Test.** `a_transaction_that_another_payment_under_its_short_bic_rejects_is_cancelled`.
