# One node chose a payment's block and time, and a checkpoint's age

A tester of wallets changed only the heights in a node's list of an account's orders. The sent hash does not cover those, yet a restored wallet stored them and reported them as verified, so a payment moved to another day.

A record now keeps such orders with the height 0. When a search finds one, it proves the height by a receipt, and those of many by a page of the statement. If no node can, the results leave it out.
Proving them all when they are fetched was rejected: it takes a receipt or two for every block with an order. Heights that an earlier release stored cannot be told from proved ones.

The same tester had one node of four repeat an old status, and `checkpoint take` gave a classical block, since it took the lowest tip. It now takes the highest that the needed number of nodes hold.
Another found that one node under two names counted twice. Nodes that say they are the same validator now count once. Followers name no identity, and a liar can always have two addresses.

Tests: `a_height_in_a_nodes_list_of_orders_is_reported_only_once_it_is_proved`, `one_node_neither_ages_a_checkpoint_nor_counts_twice`.
