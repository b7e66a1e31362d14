# In a closed network, a dated account could not pay from a second machine

**Found by** a tester of clients. Once a dated account had paid, a gateway or command line with no index failed every payment with `not_permitted`. At pruned nodes all three clients did, even with `--allow-pruned-references`.

**Cause.** [The index of references](dated-retry-paid-twice.md) reads whole blocks to begin at the account's first order, and at the edge of pruning, where no page of the statement can be proved. A closed network shows an account no block.
The tests of that index ran on open networks.

**Fix.** An account of a closed network reads only its statement. Blocks before the first page that nodes can prove count as a hole, if the account's floor leaves open that it ordered there. That stops a payment unless the user accepts it.

Receipts would show the orders of those blocks, but not that there are no others. A lying node could then hide one, and have its retry paid again.

A second tester found that this fix paid twice. With the option, the hole took in blocks that the node still had, so a reference from seconds before was paid again.
Both clients now ask every node for the account's orders in an accepted hole, and index their receipts. One honest node that has the block on its disk is enough. We did not ask under each new reference instead, since a stored index does not remember its holes.

**Cost.** One receipt for each such order, once. In a closed network the hole is longer by up to two of the account's blocks. So a second machine may need an archive or the option where an open network would need neither.

**Tests.** `a_dated_account_pays_from_a_second_machine_and_no_retry_with_another_time`, and `a_dated_account_goes_past_the_edge_of_pruning_only_if_its_user_says_so` in Rust and in Python.
