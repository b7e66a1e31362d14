# The resend of a paid transaction gets 503 in a halt

**Found by** a tester who checked clients' records, once, in a dated account. Release 0.4.0 had answered `ACSC`. The test shows it in a lasting one.

**Cause.** While the account's asset has no code, each message first reads the present state, since [the asset can get its decimals at any block](gateway-kept-guessed-decimals.md). A halted node refuses that read.

**Fix.** If that read fails, the gateway asks the log. If all the message's transactions have an outcome there, it judges them by the currency as it was at the last of those, which a halted node still proves. It sends nothing on that path.
The first try still failed for a transaction with no UETR. It asked for the other spellings in the same read, and a halted node answers only if it has all that is asked for. Those now come second.

**Test.** `a_paid_transaction_keeps_its_status_in_a_halt`.
