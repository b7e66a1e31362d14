# An incoming hold made a settled dated payment too old

**Found by** testers of the gateway, of the ledger, and of the whole system under load. A look-up said `unpaid`, a repeat said `too_old`, and the payment's draft was called withdrawn.

**Cause.** The search of the statement ended a window after the first entry with a later creation time, unless that entry was a receiver's. An incoming hold has another account's time, which raises no floor here.
The search also ended once it had as many entries as rows, so a row that was paid under two spellings hid the next.

**Fix.** [The one search](../one-fate-for-a-payment.md) looks only at the account's own orders, and ends early only when each row is found under its own reference.

**Tests.** `an_incoming_hold_hides_no_payment_that_was_created_before_it` and `a_row_that_is_paid_under_two_spellings_hides_no_later_row`.
