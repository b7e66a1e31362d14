# A transaction got RJCT, and an older gateway then paid it

**Found by** a tester who checked clients' records. JSON had paid another amount under `ALDEDEFF/1001`, so the transaction with that `TxId` got `AM05`. A gateway of 0.4.0 paid its resend.

**Cause.** The rejection rested on the payment under the short spelling, and left the transaction's own reference free. Release 0.4.0 knows only that one.

**Fix.** At first the gateway cancelled the reference before it gave such a rejection. That [took a signature for each transaction](holes-in-the-claims-of-transactions.md). It now gives no status from a payment under another spelling.

**Test.** `a_transaction_has_no_status_from_a_payment_under_another_spelling`.
