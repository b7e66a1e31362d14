# Old peers behind relays confirmed a stale node

**Found by** a tester who checked a record of clients' requests. Of 33 validators, most ran 194854a. After its disk had hung for 2 s, an upgraded one answered 404 for a payment with a receipt, and gave the balance from before it.

**Cause.** Such peers cannot answer [the barrier](../read-barrier.md), so their claimed heights stood in once a ping had drained their links. But from 32 validators on, most votes come by relays,
and a relayed vote raises a claim only a little above the node's own height. A lagging node so took everybody to be beside it.

**Fix.** After the ping, the node asks for the certificates of height 0, which every release answers with its height. Only a height that a peer tells after its pong stands in for its answer.

**What lost.** Asking before the ping. The mesh answers a ping at once and the replica a question later, so the pong would come first. Asking old peers for their votes directly would undo the relays.

**Cost.** Two more small messages for each old peer and barrier. A follower of a quorum of old validators waits for up to two blocks in place of one.

**Test.** `a_peer_that_cannot_answer_counts_only_by_a_height_that_it_tells_after_the_question`.
