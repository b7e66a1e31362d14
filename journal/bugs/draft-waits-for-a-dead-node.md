# A draft waits for a node that is down, if the other has archived the account's orders

**Found by** a tester of banks' tools. `payment draft` took 20 s, which was that network's whole window.

**Cause.** By reading: a node lists only the orders on its disk. After its `pruned`, the client waits for the other node before it turns to the statement.

**Fix.** Not waiting would stop a wallet whose missing orders only a briefly absent node can list. So the client reads the statement meanwhile, and takes whichever comes first.

**Test.** `a_draft_reads_archived_orders_at_once_though_a_node_is_down`.
