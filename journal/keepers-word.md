# What a keeper's word must cover

**The problem.** A promise named only heights of bodies. So [a keeper of another history vouched for this one](bugs/keeper-of-another-history.md), [certificates went with nobody asked](bugs/certificates-went-without-their-keeper.md), and one keeper that lied or lost its disk cost the last copy, however many the operator had named.

**The constraint.** Releases up to 0.4.0 close a link on a request that they cannot decode, and a node cannot tell a peer's release. I first planned two new requests, and dropped them on reading the mesh's decoder.

| Question | Chosen | Why |
|---|---|---|
| Which blocks are promised? | The node asks the same peer for the seal of the promise's last epoch, and compares its block with its own | Every release answers that, so an old keeper's word is now as strong as a new one's |
| Does a keeper still need certificates? | A request for a promise of no epochs asks that | An old keeper answers that it has none, so the node keeps them |
| How many keepers for certificates? | All that are named | The node cannot know which of them keeps certificates while that one is down |
| How many copies of bodies? | Two keepers, or the archive and a keeper if one is named | A node may come back with an empty disk, and that must cost no data. At first a lone keeper's word still counted, which left that hole in the default. Asking for all would let any one keeper's outage fill the disk |

**Dropped: a hash of a nonce and the epoch's bytes.** A keeper that lies can fetch the epoch from the node that asks, answer, and delete it. An honest one already reads the epoch back, and the seal says which epoch that is. Only a second keeper helps against a liar.

**Cost.** One more round trip and one seal for each promise. A node that names keepers keeps its certificates while one of them is down or runs an earlier release, which is 59 GB a day with 150 hybrid validators.

A node with one keeper stops pruning, and raises `KeyturnHistoryHasNoKeeper`. `discard_last_copy` now means one keeper's word if any is named, so that an operator with only one is not driven to ask nobody.

**Test.** `a_lone_keeper_that_loses_its_disk_costs_no_history`.

## What is left

Up to 0.4.1, a node with an archive and no keeper pruned once it has read the epoch back from there. If the archive then loses it, or a copy was mounted in its place just during that reading, the epoch is gone.
Two keepers that vouch from one shared archive are one copy too.

**No node can both prune and survive this.** To prune is to keep fewer bytes than the history has. The node knows of one other place, so afterwards that place alone has those bytes, and nothing can work them out again: a header has only their hash.
Whatever the node checks first, the archive can lose them a moment later. Spare copies or parity within the archive go with the bucket, its account or its mount.

So all that a node can do is refuse to prune until it sees a second place. It does that once its operator names a keeper, and the question is only whether to do it unasked.

| Refusing unasked | What it would do |
|---|---|
| Until a keeper has the epoch | The usual second copy of a bucket is the store's own replica, which a node cannot see. Every node of a soundly replicated network would stop pruning on its upgrade, and fill its disk at 78 GB a day. Nodes with like disks would stop together, which halts the chain. The easy way out, a keeper that vouches from the same archive, proves no second copy |
| Until a keeper or an archive in `mend_from` has it | The same for replicas that are cold, offline or within the store. `mend_from` may also name a part of the history, such as an old export. Each epoch would be read twice |

Either needs a setting by which the operator accepts one copy, and a node with that setting loses just as much. Releases up to 0.4.0 refuse a setting that they do not know, so it could not be given before the upgrade.
Release 0.4.1 declined both. Release 0.5.0 has the first, with the setting `archive_is_replicated`: a replica within the store is the usual case, and the second option would need that setting for it too.
`discard_last_copy` counts as that setting, and can be given before the upgrade. It was not made the only one, since it also silences the alert for lost signatures. A node that waits raises `KeyturnHistoryHasNoKeeper` after 15 minutes, long before its disk is full.

**Test.** `a_lone_archive_that_loses_an_epoch_costs_no_history`.
