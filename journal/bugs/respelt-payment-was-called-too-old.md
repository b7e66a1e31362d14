# A dated payment that was paid under a rare spelling was called too old

**Found by** a tester of the clients, and one of upgrades. Release 0.4.1 paid `Customer/7`. After a window, `CUSTOMERXXX/7` got `too_old`, which advises a new payment.

**Cause.** The floor was checked before the rare spellings were known, so the statement was searched without them.

**Fix.** [The names come before every other check](../the-names-of-a-payment.md#the-design).

**Cost.** A transaction's claim waits for that search.

**Test.** `every_route_of_a_dated_account_sees_the_same_names`.
