# The resend of a paid transaction gets 503 in a halt

**Found by** a tester who checked clients' records, once, in a dated account. Release 0.4.0 had answered `ACSC`. The test shows it in a lasting one.

**Cause.** While the account's asset has no code, each message first reads the present state, since [the asset can get its decimals at any block](gateway-kept-guessed-decimals.md). A halted node refuses that read.

**Fix.** If that read fails, the gateway asks the log. If all the message's transactions have an outcome there, it judges them by the currency as it was at the last of those, which a halted node still proves. It sends nothing on that path.
The first try still failed for a transaction with no UETR. It asked for the other spellings in the same read, and a halted node answers only if it has all that is asked for. Those now come second.

**Test.** `a_paid_transaction_keeps_its_status_in_a_halt`.

## What remains

The test of [a related fix](holes-in-the-claims-of-transactions.md#the-second-tester) showed that the repeat of any JSON payment gets its outcome 7 s into a halt, and 504 after 13 s. Release 0.4.0 does the same. The answer is safe, since the caller sends the same again.

A second reader found the cause, by reading alone. A node fails `/readyz` after 5 s with no commit, and the client probes that every 5 s. It sends no order to a stalled node, and learns an earlier outcome only by sending. So repeats stop 5 to 10 s into a halt, by the phase of the probes.
`a_copy_that_verifies_an_old_block_in_a_halt_stays_unready` needs a repeat after 8 s, and so could have failed by chance. Its node now passes those probes, through a relay.

**Expected to fail:** `known_limit_a_repeat_gets_its_outcome_late_in_a_halt`.
