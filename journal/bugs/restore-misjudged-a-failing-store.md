# `restore` misjudged a failing store, and its bodies were pruned too soon

**Found by** a tester of operators' tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an outage of a second, `restore` left intact history out, and succeeded | One failure counted as rot if the store answered afterwards | The object must fail three times, and the store must answer after each | `no_outage_passes_for_rot` |
| One rotten manifest or `genesis.json` made it take nothing | Only some callers asked whether a failure was rot | The bucket's handle decides that once, at the read, and the callers' checks are gone | `an_object_that_the_store_cannot_give_costs_no_more_than_a_lost_one` |
| It succeeded, and the node never paid again | The node pruned the restored bodies before it had made its lost log again from them | No body is pruned while the log is damaged, or shorter than the newest snapshot names | `a_pruning_node_keeps_restored_bodies_until_it_has_rebuilt_its_log_from_them` |

**Cost.** A rotten object takes five more requests. A node that joins by a snapshot prunes only once it has the whole log.

**A rotten body that a start needs** at first still ended the restore, and kept all later bodies out. Going on past it left a hole that [the node took for damage](stopped-restore-looked-damaged.md), as it did where the object was lost.
The cause of that was the mark of what has been synced, which named the highest body. It now names the end of the bodies that follow the newest snapshot with no hole, and `restore` treats a rotten object as a lost one.
The tests are `a_body_that_the_store_cannot_give_keeps_no_later_one_out` and `a_restore_that_stops_among_the_bodies_leaves_nothing_that_looks_damaged`.
