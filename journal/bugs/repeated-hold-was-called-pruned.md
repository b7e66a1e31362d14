# A hold's repeat got `pruned` beside a node that had its block

**Found by** a tester who checked a record of clients' requests. With one pruned and one full node, 18 of 20 repeats with another duration failed with `pruned`. So did another hold under the same reference, which should get `conflict`.

**Cause.** A pruned node answers with the log's entry, and only the receipt tells [a hold that differs in its count of blocks](look-ups-and-repeats-disagreed.md) from another one. The Rust client gave up without asking the other nodes for it.

**Fix.** It asks them. An exact repeat still needs no receipt.

**Test.** `a_hold_with_another_time_gets_the_first_though_the_node_that_takes_it_has_pruned_that`.
