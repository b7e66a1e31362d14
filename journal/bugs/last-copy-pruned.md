# Every node could prune the last copy

**Found by** reading the manual, which admitted it.

**How it showed.** With `body_blocks` on all nodes and no archive, old receipts were gone everywhere.

**Cause.** A node with no archive asked nobody.

**Fix.** Such a node asks its peers what they keep for good: what they hold with no limit in their retention, and what is whole in their archive. It prunes an epoch when an answer covers all that it holds of it,
signatures included. Two nodes cannot each rely on the other, since a node that prunes claims only its archive. Otherwise the epoch stays, and `KeyturnHistoryHasNoKeeper` fires. `discard_last_copy` gives the old behaviour.

At first any linked peer counted. Anyone may link as a guest, so a stranger could have had the last copy deleted. The mesh now drops the promise of a guest that `peers` does not name.

Release 0.3 still took any validator's word. The network allows for liars among a third of the weight, and one of them could have made every pruning node delete the last copy. Now only the nodes in `keepers` count. Taking the word of over a third of the weight was weighed, and dropped: it needs that many operators to keep 140 TB each.

Removing pruning without an archive was weighed, and dropped because operators use it.

**Tests.** `with_no_archive_only_what_a_peer_keeps_for_good_is_pruned`, `with_no_archive_a_node_prunes_only_once_a_peer_keeps_all_for_good`.

**Cost.** Nodes of earlier releases cannot answer, so an upgraded node stops pruning until a keeper is upgraded too.

**What is left.** The answer is a keeper's word. A named keeper that lies, or that loses its disk later, can still cost the last copy. An honest one [reads the epoch back](vouched-for-a-lost-archive.md) first.
