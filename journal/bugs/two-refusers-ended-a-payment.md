# Two lying nodes ended a payment that an honest one never got

**Found by** a tester of banks' tools, in about one payment of ten. No money was lost.

**Cause.** Three refusals by any two nodes ended a transfer, and the nearest nodes were asked in turn.

**Fix.** It then also goes once to each usable node that has not refused it, up to 16 nodes in all. Waiting for every node to refuse would let one that is always busy keep an expired order from being signed anew.

**Cost.** A true refusal takes up to 14 more requests. With no bound, an expired backlog would go to each of 150 nodes.

**Test.** `refusals_end_a_transfer_only_once_every_usable_node_has_had_it`.

**Left.** Liars still end the run if there are 16 of them, or two while every honest node is busy or resting. The row is then `unknown`, and is safe to repeat.

Waiting for a busy node was weighed, and not built. With no bound, one node that always says `busy` turns every true refusal into a timeout, and keeps a gateway's room taken meanwhile. A bound only sets how long the honest nodes must be busy.

**Expected to fail:** `known_limit_two_nodes_that_refuse_are_not_believed_while_a_third_is_only_busy`. The case of 16 has no test.

Two liars beside a busy honest node send the same answers as two honest nodes beside a liar that says `busy`. The first case needs a wait with no bound, and the second needs an end, so one of them must fail.
The client serves the case with fewer liars. It could check `forged` and `expired` by itself, but liars would then choose a refusal that it cannot check.
