# A pruned incoming payment stops a dated wallet

**Found by** a tester whose one machine made all of an account's payments, at a node that prunes and has no archive. Release 0.4.0 paid on.

**Cause.** [The index of references](dated-retry-paid-twice.md) ends at the machine's own last payment. The account's floor shows that its orders lie within half a window of that, but not that this payment was the last.
So any later entry that is pruned may be another copy's payment.

**This is open.** We looked for a proof in the account's state, which counts entries but not orders.

| Option | Verdict |
|---|---|
| Go on if the floor has not changed since the last reading | Another copy's payment with the same or an earlier `created` leaves it unchanged, and so does the rest of a killed run's file. A retry of that would pay twice |
| Go on if the balance has risen | It proves something only if just one entry is missing |
| Wait half a window before a run ends | That is five minutes for each `transfer` |

A stop is better than a double payment, so only the message changed. A gateway follows the statement all the time, and is not affected while it runs.

**Expected to fail:** `known_limit_a_pruned_incoming_payment_stops_no_dated_account`.
