# Python failed on every credit transfer that had ended

**Found by** a tester of the clients. `look_up`, `hold_state` and `accept_hold` raised `Invalid`. `pay_many` raised it after it had paid its other rows, though that error says that nothing was sent.

**Cause.** The client took only the action `Hold` to reserve money. A credit transfer's is a `Message`.

**Fix.** It takes both. **Cost.** None.

**Test.** `test_a_credit_transfer_that_has_ended_is_a_hold_like_any_other`.
