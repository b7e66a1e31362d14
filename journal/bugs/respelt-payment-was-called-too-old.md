# A dated payment that was paid under a rare spelling was called too old

**Found by** a tester of the clients, and one of upgrades. Release 0.4.1 paid `Customer/7`. After a window, `CUSTOMERXXX/7` got `too_old`, which advises a new payment.

**Cause.** The floor was checked before the rare spellings were known, so the statement was searched without them.

**Fix.** [The names come before every other check](../the-names-of-a-payment.md#the-design).

A second tester found that a repeat still said `rejected` if the right spelling had been rejected with the same `created`, since the chain was left to answer a true repeat. Now the statement is searched whenever another spelling has that `created`.

**Cost.** A transaction's claim waits for that search.

**Tests.** `every_route_of_a_dated_account_sees_the_same_names` and `a_rejection_hides_no_dated_payment_under_another_spelling_from_a_repeat`.
