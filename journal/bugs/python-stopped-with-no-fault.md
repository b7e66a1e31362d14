# With no fault, a Python wallet stopped with `pruned`, and a draft was called altered

**Found by** a tester of the Python client.

**How it showed.** Python and the command line paid in turn from one wallet on pruning nodes. One of them then stopped for good, though the one order that it lacked was on every node. And a draft of 200 rows
that the command line had signed was refused as altered.

**Cause.** The search tried the wallet's last receipts alone, or a node's list alone, and the list began in a pruned block. The command line signs a long order by its digest, and Python knew that form only for joint accounts.

**Fix.** The search also asks for the list from just after its newest receipts, and joins the two. A sole owner's signature is told by its length, as the ledger does it.

**Tests.** `test_a_wallets_last_receipt_is_joined_to_a_nodes_list` and `test_a_large_draft_that_the_command_line_signed_by_its_digest_is_sent`.
