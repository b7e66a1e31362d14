# Terms of a locked party were called ready

**Found by** a tester of the clients. With a locked payer every client said `ready`, and the attempt was rejected. Python said so of a locked settler too, and did not call a locked account frozen.

**Cause.** The checks knew only suspensions, which are older than the lock.

**Fix.** A locked payer's leg is `suspended`, and the terms are `blocked`. Python's `Account` has `locked`, which also makes it `frozen`, and a frozen settler blocks its terms. **Cost.** None.

**Tests.** `terms_are_not_ready_while_a_payer_is_locked` and `test_terms_are_not_ready_while_a_party_is_locked`.
