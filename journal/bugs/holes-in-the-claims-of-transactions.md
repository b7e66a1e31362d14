# Holes in the claims of transactions

**Found by** a tester of gateways, who tried to break [the claims](../claims-of-transactions.md).

**Cause.** A claim was a lock, a mark and a source of statuses at once.

**Fix.** It is now only a lock. That entry has the options and the cost.

| What happened | Now | Test |
|---|---|---|
| A transaction got `ACSC` from a JSON payment under the short BIC, and left its own reference free. A look-up called it unpaid, and a retry under that reference paid again | It gets 409, which names that payment and its reference | `a_transaction_has_no_status_from_a_payment_under_another_spelling` |
| The same with the spellings swapped, which reading showed | A gateway takes both forms of a head office's BIC for one name, whatever the memo | `a_transaction_that_a_payment_under_its_own_reference_settles_is_not_paid_under_its_short_bic` |
| A rejected JSON payment under the claim's reference left the transaction with no mark. Another with that `TxId` got `ACSC` unpaid | It gets 409, and no mark depends on that reference | `a_transaction_is_not_paid_after_a_rejection_under_its_short_bic` |
| A paid transaction with no `EndToEndId`, resent with a mended name, got `RJCT` | It gets 409, since it may as well be another payment | `a_paid_transaction_with_a_mended_name_is_not_rejected` |
| After another client's payment of 0, a gateway answered `undecided` for good, and its look-up could show another payment | A claim is known by its id | `another_clients_payment_of_nothing_is_no_claim` |
| The new payment `inv/7` got `pruned` once the unrelated `INV/7` was pruned | It is paid, as in release 0.4.0. A head office's BIC needs no block to be refused. But [a member id in another case](bic-in-another-case-pays-again.md) now passes once the block is gone | `a_pruned_payment_stops_its_namesake_only_if_that_has_a_bic` |
| A message of 5,000 transactions that all met other payments got no answer | Each had signed a cancellation. None is sent now | `transactions_that_meet_payments_under_their_short_bic_send_no_order` |

**Open.** A gateway of 0.4.0 shows the claim's rejection for a transaction that a later one has paid, and [so does the command line](../claims-of-transactions.md#what-remains).

The same tester showed that `payment submit` of a second draft with no reference said that a hold was made, though that had expired. That has nothing to do with claims, and [is fixed](second-draft-of-an-expired-hold.md).

## The second tester

A tester of payments and a second reader then tried that fix.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| On version 5, another payment under an old `TxId` got `ACSC` again | The fix had dropped the mark there | A claim of its own carries it | `another_payment_under_a_txid_of_version_5_is_not_settled_before_or_after_the_raise` |
| Another payment under an old UETR got `ACSC` if either had no `EndToEndId` | It had no mark | The customers count, as for a `TxId` | `from_version_6_another_payment_under_an_old_uetr_is_not_called_settled` |
| A transaction was paid after a rejection or a cancellation under its short BIC, which a look-up then showed | Rejected orders were passed over | Any order there but a claim gives 409 | `a_transaction_is_not_paid_after_a_rejection_under_its_short_bic` |
| A UETR that 0.4.0 had paid in quotes was paid again by its transaction | Only the JSON route asked for that spelling | It is one more alias | `a_transaction_meets_what_release_0_4_paid_under_its_name_in_quotes` |
| The unpaid `inv/7` was called settled, since `INV/7` had the memo `INV 7 ACME` | Only the memo's shape counted | It needs a listed currency and the order's digits | `a_namesake_is_no_transaction_for_a_memo_that_only_has_its_shape` |
| In a halt, the repeat of `inv/7` got 503 | One read asked for an absent spelling too | Its own reference comes first | `the_repeat_of_a_payment_with_a_slash_gets_its_outcome_in_a_halt` |
| In a halt, five resends at once took up to 32 s | They waited in turn for a read of the currency | Those that wait together share its failure | None, since tests assert no speed |

## The third tester

Another tester of payments tried those fixes. No tester has tried the three below.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Two payments under one `TxId` both got `ACSC` if they overlapped at the raise to version 6, or at a copy that was paused through it | A plan of version 5 had no mark to compare with the memo's | Every plan knows its mark, though only those of version 6 write it | `a_plan_of_version_5_heeds_the_mark_of_a_payment_after_the_raise` |
| In an asset such as `CNH`, a paid transaction was called unpaid under another spelling, and was paid again in JSON | The fix of the namesake asked for a currency of ISO 4217 | The code of the account's asset counts too | `a_transaction_in_an_unlisted_currency_is_found_under_another_spelling` |
| In a halt, a paid transaction got 503 once its `RjctTm` had passed | It was then planned as a cancellation, and so asked for a marking claim that version 6 never makes | A payment whose memo has its mark needs no such read | `a_late_resend_asks_for_a_marking_claim_only_if_its_payment_has_no_mark` |

The tester also saw once, at the raise, that the answer for a `TxId` changed between `ACSC` and 409. The first and the third cause would each explain that, but it was not traced.

If two payments race under one `TxId` on version 5, the loser's cancellation can come before the winner's payment, by reading. Both then get `AM05`, and nothing is paid.
