# The Rust client's check of a list's balance could be stale

A tester of the Python client had a list half paid on one node's old proof of the balance. The Rust client already asked every node, but took the best of them however far behind the wallet's own record it was.

It now takes no state from before [its record](record-deleted.md) or [the machine's last receipt](balance-before-a-receipt.md).

Test: `a_node_that_is_behind_the_record_neither_replaces_it_nor_gets_a_list_half_paid`.

Left: another machine can spend the money between the check and the list. No check before sending can exclude that.
