# Five holes in the claims of transactions

**Found by** a tester of gateways, who tried to break [the claims](../claims-of-transactions.md). All five are open, and have no test yet.

- A transaction that gets `ACSC` from a JSON payment under the short BIC leaves its own reference free. A look-up calls it unpaid, and a JSON retry under that reference, or a resend at 0.4.0, pays again.
- A rejected JSON payment under the claim's reference leaves the transaction with no mark. Another with that TxId then gets `ACSC` unpaid.
- After a payment of 0 by another client, a gateway answers `undecided` under that reference for good, and its look-up can show another payment.
- A paid transaction whose `EndToEndId` is `NOTPROVIDED`, resent with a mended name, gets `RJCT`. Release 0.4.0 says `ACSC`.
- A gateway of 0.4.0 shows the claim's rejection for a transaction that a later one has paid.

The same tester showed three smaller faults, which are open too.

- The new payment `inv/7` gets `pruned` on every try once the unrelated `INV/7` is pruned. Release 0.4.0 pays it.
- A message of 5,000 transactions that all meet other payments gets no answer, though its resend finishes.
- `payment submit` of a second draft with no reference says that a hold was made, though that has expired.
