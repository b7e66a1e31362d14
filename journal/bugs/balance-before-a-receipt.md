# A balance without the payment that had just been acknowledged

The fault check saw it once, on 16 hosts. Five nodes were cut off and named with one true node. `transfer` settled at 476, and `account show` then gave height 470.

A read takes every node's claim and proves the highest. The true node claimed 476. Its certificate was then asked of the nodes in order of nearness, and a read gives up after four nodes
have said "not found". If four of the five cut-off nodes came first, the one node that had the block was never asked, the proof failed, and 470 won. A test forces that order. The recorded run has no trace of
requests, so it is the likely cause there, and not a proved one.

- A block that some node claims is asked of every node, if need be.
- A read waits for each node that is not known to be down. It used to wait for as many answers, from any nodes, which was the first guess at the cause.
- A machine remembers the height of its last receipt, and takes no older state as current. That holds even if only lagging nodes answer.

Tests: `the_last_node_is_asked_though_five_before_it_lack_the_block`, `however_many_nodes_lack_a_block_the_one_that_has_it_is_asked`, `no_later_command_takes_a_state_from_before_this_machines_receipt`.

Cost: after a payment, a command that names only lagging nodes waits for up to 10 s, and then fails with `catching_up`.
