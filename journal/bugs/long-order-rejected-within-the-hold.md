# Within the hold, a long order that later settled was answered as rejected

**Found by** a tester of [the first fix](long-order-got-an-old-rejection.md). A program signed a rejected payment again as a long order, and got the old rejection. A window later the same bytes settled.

**Cause.** That fix was only in the search. While the ledger holds the reference, admission gave the holder's receipt with no search, though a long order outlives the hold.

**Fix.** Such an order gets `out_of_turn`, as it does after the hold. It still gets the rejection if it expires within the hold, or has the same `after` and so is void.

**Test.** `a_long_order_that_may_settle_after_the_hold_gets_no_earlier_attempts_rejection`.
