# A gateway's look-up showed a dated payment in place of an ISO 20022 transaction

**Found by** a reader of the gateway's code.

**Cause.** A look-up with no `created` gave the account's lasting order under that reference, or else its newest dated one. So a transaction that was refused as `reused` looked paid.

**Fix.** Such a look-up now answers 409 `created_needed`, with the dated payment as `first`. A 404 would be true too, but a caller who had only forgotten `created` would take it for "unpaid" and pay again.

**Cost.** A dated payment can no longer be looked up by its reference alone.

**Test.** `a_look_up_with_no_time_never_shows_a_dated_payment_as_the_transaction`.
