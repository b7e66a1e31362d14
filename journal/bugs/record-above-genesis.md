# A record that began above genesis paid twice

Testers of wallets, of operators' tools and of the Python client found it apart. A restored wallet made one payment with release 0.2 and a correct `--since`. Under version 4 it
then repeated an older payroll with a late `--since`, and the staff got 600 for 300. Deleting the "cache" first avoided it.

The search started where the record did. A record that `--since` had begun looked just like one that `account forget` had cut.

A record that starts above genesis now shows no reference to be unused. It is rebuilt from genesis, and its runs are kept. If nodes have pruned, it still answers a retry of
payments that it lists as settled, and anything else stops with `pruned`. A mark for `forget` was the first idea, but `forget` [had to go](forget-pays-again.md) anyway.

Test: `a_record_that_starts_above_genesis_shows_no_reference_to_be_unused`.

Cost: such a wallet reads its history once. If no node has that, it must move to a new account, even if its record happened to start before its first order.
