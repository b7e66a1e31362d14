# Python called a paid hold held if one node had pruned it

**Found by** a tester who checked a record of clients' requests. With one pruned node beside a full one, `look_up` gave an accepted hold as held in 11 of 20 calls.

**Cause.** A pruned node answers with the log's entry, which says `held` for ever. [The earlier fix](python-showed-an-ended-hold-as-held.md) asked for a hold's end only after a receipt.

**Fix.** It asks after an entry too. The command line did so already.

**Cost.** If every node has pruned an ended hold, `look_up` fails with `pruned`.

**Test.** `test_a_look_up_does_not_call_a_paid_hold_held_where_its_block_is_pruned`.
