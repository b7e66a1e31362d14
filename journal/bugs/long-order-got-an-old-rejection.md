# A long order that could still settle was answered as rejected

**Found by** a tester of [the search for a payment](search-for-a-payment.md), by reading. A long order that was out of turn got the receipt of an earlier attempt that had been rejected.

**Cause.** The search took another attempt's rejection once it had seen every block so far. But an order that has not expired may yet come into turn and settle.

**Fix.** It takes one only for an order that has expired. Any other gets `out_of_turn`, which leaves its outcome open. That costs nothing.

**Test.** `a_long_order_that_may_yet_come_into_turn_gets_no_earlier_attempts_rejection`.
