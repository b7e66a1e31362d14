# `restore` misjudged a failing store, and its bodies were pruned too soon

**Found by** a tester of operators' tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an outage of a second, `restore` left intact history out, and succeeded | One failure counted as rot if the store answered afterwards | The object must fail three times, and the store must answer after each | `no_outage_passes_for_rot` |
| One rotten manifest or `genesis.json` made it take nothing | Only some callers asked whether a failure was rot | The bucket's handle decides that once, at the read, and the callers' checks are gone | `an_object_that_the_store_cannot_give_costs_no_more_than_a_lost_one` |
| It succeeded, and the node never paid again | The node pruned the restored bodies before it had made its lost log again from them | No body is pruned while the log is damaged, or shorter than the newest snapshot names | `a_pruning_node_keeps_restored_bodies_until_it_has_rebuilt_its_log_from_them` |

**Cost.** A rotten object takes five more requests. A node that joins by a snapshot prunes only once it has the whole log.

**Kept as it was.** A rotten body that a start needs still ends the restore. Going on past it left a hole that [the node took for damage](stopped-restore-looked-damaged.md). `known_limit_a_body_that_the_store_cannot_give_keeps_no_later_one_out` shows what that costs.
