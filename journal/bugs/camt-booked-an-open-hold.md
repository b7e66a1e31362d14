# A camt.053 booked an open hold as a paid transfer

**Found by** a tester who used the manual as a member bank would.

**Cause.** The writer booked every change of the balance as a transfer. A hold changes the balance when it is made, and not when it is accepted.

| Option | Verdict |
|---|---|
| Mark the hold's entry `PDNG` | The booked entries no longer add up to the balances, and the acceptance, which changes no balance, is never booked |
| Count held money in the booked balances, as banks do with card holds | It is the best form, but an entry proves only the balance. The sum that is held at a past height takes a read of 85 hours before it, or of all blocks since. It would be cheap if an entry had that sum |
| Book the held money as a movement of its own, and the payment when it is accepted | Chosen. It needs nothing but the period's entries |

An open hold has two pending entries, which cancel out. So a reader that ignores the status gets the right balance too. A hold within one statement gives at most one entry.

**Test.** `a_held_payment_is_booked_only_once_it_is_accepted_and_every_statement_adds_up`.
