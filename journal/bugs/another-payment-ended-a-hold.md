# One cent made an expired hold read `accepted`

**Found by** a tester of lying nodes, though all nodes were honest. A dated payer held 900,000 for a shop, and a window later paid it 1 under the same reference with another `created`.
The hold expired. The shop's gateway, `hold show` and Python all called it `accepted`, and a request to accept it got 200.

**Cause.** In a closed network a receiver cannot read its payer's statement, so it finds a hold's end in its own. There an acceptance and a plain payment both give a `Receiver` entry.
Both clients took the first such entry with the hold's sender and reference. The rule was copied from the payer's side, where it is exact: only an end gives a `Debtor` entry, and no two open holds share a reference.

**Fix.** An entry ends a hold only if it gives the whole pledge: sender, receiver, reference, amount and details. A sender, a reference and a `created` have one outcome, so no other payment can match.
Both parties now go by that one rule. The inbox's search for the hold behind an end compared no amount and no order, and now does. We know no way to mislead that one, since it takes only lasting holds.
The gateway's feed of ends and the log's `Fact::End` already had the whole pledge. A camt.053 pairs only the payer's entries.

Comparing the amount alone would not do. The payer could pay the full amount as another payment and let the hold expire, and the shop would count that money twice. The tests pay both amounts.

**Cost.** None.

**Tests.** `another_payment_under_a_holds_reference_does_not_end_it`, and Python's `test_another_payment_under_a_holds_reference_does_not_end_it`.
