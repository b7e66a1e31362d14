# A frozen node held up every read of an ended hold

**Found by** a tester who froze one of four nodes. A look-up of an ended hold, a repeat of it, `hold show` and `terms check` took 21 to 28 s. A repeated acceptance took 45 s, or got a 504.

**Cause.** The client read the statement only after every node had failed to prove the hold open, and so waited for the frozen node's connection to fail. An acceptance did that twice.

**Fix.** The client starts on the statement at the first denial, and takes whichever proof comes first. The look-up of many holds gives the other nodes a second after the first answer.
A time limit alone would not do for a single hold: if nodes have pruned its blocks, a slow node's proof that it is open may be the only one.

**Test.** `a_silent_node_keeps_nobody_from_learning_that_a_hold_has_ended`.

**Open.** A request for a hold that no other node knows still waits for the frozen node, since that node may have its receipt. A gateway can then answer 504.
`known_limit_a_silent_node_keeps_nobody_from_learning_that_a_hold_is_unknown` shows the wait.
The same happens if the other nodes have pruned an ended hold, or the statement that a dated list needs: 503 `pruned` took up to 25 s. That case has no test.
A shorter wait would end the hang, but a liar's `not_found` would then win whenever the honest node is that slow. We keep the wait, since it gives no wrong answer.
