# A node refused a proposal on an old state

**Found by** a tester who checked a record of clients' requests, by reading. A node that had lost its peers called a change of members a dead end, though a later state may allow it.

**Cause.** Only what the ledger would refuse passed [the barrier](../read-barrier.md). The node's own three objections did not: a dead end, an erased claim and overbooked quotas.

**Fix.** They pass it too, and are given only after the new blocks were searched for the message.
At first the message was judged twice, and a refusal that only the second look gave passed no barrier. Now the look that refuses asks for it. No test forces a block between those looks.

**Cost.** Such a refusal takes a round trip to a quorum, and is `stalled` in a halt.

**Test.** `a_node_calls_a_change_a_dead_end_only_on_the_present_state`.
