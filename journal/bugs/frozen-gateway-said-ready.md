# A gateway whose account was frozen said that it was ready

**Found by** a tester who followed the manual. Every payment got 503 `frozen` for 45 s, while `/readyz` passed, no alert fired, and the log was silent.

**Cause.** Readiness covered the nodes and the keys, and not the account.

**Fix.** Every three seconds the gateway asks whether the account is frozen. It is not ready, and logs that, if a node says so and none denies it.
Counting refused payments was the other way. But a balancer sends a copy that is not ready no payments, so it would have become ready again by itself.

**Cost.** One small request to a node for each period. A balancer that follows `/readyz` also stops sending reads.

**Test.** `it_is_not_ready_while_its_account_is_frozen`.
