# A dry run passed the rows of a suspended sender

**Found by** a tester of clients. The real run then signed its rows, was refused, and left them `unknown`.

**Cause.** The forecast checked the receivers' suspensions, and not the sender's, though it had that with a proof.

**Fix.** Each open row that takes money from a sender whose debits are stopped is a problem. So a dry run fails, and a real run or a draft signs nothing.

**Test.** `a_suspended_sender_fails_a_dry_run_and_sends_nothing`.
