# Holes in the claims of transactions

**Found by** a tester of gateways, who tried to break [the claims](../claims-of-transactions.md).

**Cause.** A claim was a lock, a mark and a source of statuses at once.

**Fix.** It is now only a lock. That entry has the options and the cost.

| What happened | Now | Test |
|---|---|---|
| A transaction got `ACSC` from a JSON payment under the short BIC, and left its own reference free. A look-up called it unpaid, and a retry under that reference paid again | It gets 409, which names that payment and its reference | `a_transaction_has_no_status_from_a_payment_under_another_spelling` |
| The same with the spellings swapped, which reading showed | A gateway takes both forms of a head office's BIC for one name, whatever the memo | `a_transaction_that_a_payment_under_its_own_reference_settles_is_not_paid_under_its_short_bic` |
| A rejected JSON payment under the claim's reference left the transaction with no mark. Another with that `TxId` got `ACSC` unpaid | The mark is in the payment, from version 6 | `a_transaction_has_its_mark_though_a_rejected_payment_has_its_short_bic` |
| A paid transaction with no `EndToEndId`, resent with a mended name, got `RJCT` | It gets 409, since it may as well be another payment | `a_paid_transaction_with_a_mended_name_is_not_rejected` |
| After another client's payment of 0, a gateway answered `undecided` for good, and its look-up could show another payment | A claim is known by its id | `another_clients_payment_of_nothing_is_no_claim` |
| The new payment `inv/7` got `pruned` once the unrelated `INV/7` was pruned | It is paid, as in release 0.4.0. A head office's BIC needs no block to be refused. But [a member id in another case](bic-in-another-case-pays-again.md) now passes once the block is gone | `a_pruned_payment_stops_its_namesake_only_if_that_has_a_bic` |
| A message of 5,000 transactions that all met other payments got no answer | Each had signed a cancellation. None is sent now | `transactions_that_meet_payments_under_their_short_bic_send_no_order` |

**Open.** A gateway of 0.4.0 shows the claim's rejection for a transaction that a later one has paid, and [so does the command line](../claims-of-transactions.md#what-remains).

The same tester showed that `payment submit` of a second draft with no reference said that a hold was made, though that had expired. That has nothing to do with claims, and [is fixed](second-draft-of-an-expired-hold.md).
