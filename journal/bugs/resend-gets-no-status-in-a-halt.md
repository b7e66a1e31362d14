# The resend of a paid transaction gets 503 in a halt

**Found by** a tester who checked clients' records, once, in a dated account. Release 0.4.0 had answered `ACSC`. The test shows it in a lasting one.

**Cause.** While the account's asset has no code, each message first reads the present state, since [the asset can get its decimals at any block](gateway-kept-guessed-decimals.md). A halted node refuses that read.

**Open.** No fix was tried. The answer is safe, since the bank sends the message again. A fix would ask the log first, and need the currency only for transactions that have no outcome.

**Expected to fail:** `known_limit_a_paid_transaction_keeps_its_status_in_a_halt`.
