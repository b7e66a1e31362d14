# With a slow clock, one node held back payments or gave an old balance

**Found by** a tester of clients, with a clock an hour behind the blocks' time. One node streamed true but old pages, and `account follow` and Python's `follow` listed no new payment though an honest node was named.
`account show` took that node's old state unless the honest one answered within a second.

**Cause.** A block that was ahead of the clock had the age 0, and so counted as recent. A recent page keeps a follower from asking the other nodes, and a recent state shortens the wait for them.

**Fix.** A block is recent only if it is near the clock on either side. Python's reads of the present already had that rule, and its follower now has it too. This also makes a gateway with a slow clock unready in a halt, which was a known limit.

**Cost.** A client whose clock is over five seconds slow now behaves as one whose clock is fast. It waits five seconds more for a silent node, asks its node whether it is ready, and reuses no account's state between reads.

**Left.** A liar that knows the clock's error can still give a new client a state of just that age, which then looks recent. Only a wait for every node would notice, and each silent node would then delay every read.
A follower is not open to that, since its pages must follow a block that all nodes were asked about.

**Tests.** `a_slow_clock_waits_for_a_slow_node_as_it_would_beside_an_old_state`, and Python's `test_a_follower_with_a_slow_clock_asks_all_nodes_after_a_page_of_unknown_age`.
