# One node that was down failed a dated payment

**Found by** a tester whose other node had pruned only the account's opening. Alone it served the payment, and beside a dead node the payment failed with `pruned`.

**Cause.** The index went past pruned entries only once every node had said that it lacks them, even if the account's floor showed that none of them is an order.

**Fix.** Where the floor names the block of the next order, the index goes on from that block, and needs nothing before it.

**Cost.** A new machine fetches one whole block in place of the statement before it.

**Test.** `a_node_that_is_down_stops_no_dated_account_whose_payments_another_has`.
