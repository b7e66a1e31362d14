# What a keeper's word must cover

**The problem.** A promise named only heights of bodies. So [a keeper of another history vouched for this one](bugs/keeper-of-another-history.md), [certificates went with nobody asked](bugs/certificates-went-without-their-keeper.md), and one keeper that lied or lost its disk cost the last copy, however many the operator had named.

**The constraint.** Releases up to 0.4.0 close a link on a request that they cannot decode, and a node cannot tell a peer's release. I first planned two new requests, and dropped them on reading the mesh's decoder.

| Question | Chosen | Why |
|---|---|---|
| Which blocks are promised? | The node asks the same peer for the seal of the promise's last epoch, and compares its block with its own | Every release answers that, so an old keeper's word is now as strong as a new one's |
| Does a keeper still need certificates? | A request for a promise of no epochs asks that | An old keeper answers that it has none, so the node keeps them |
| How many keepers for certificates? | All that are named | The node cannot know which of them keeps certificates while that one is down |
| How many copies of bodies? | Two, if the operator has named two: two keepers, or the archive and a keeper | Naming a second place should buy safety. Asking for all would let any one keeper's outage fill the disk |

**Dropped: a hash of a nonce and the epoch's bytes.** A keeper that lies can fetch the epoch from the node that asks, answer, and delete it. An honest one already reads the epoch back, and the seal says which epoch that is. Only a second keeper helps against a liar.

**Dropped: refusing to prune on one copy.** A network with one archive could then never prune.

**Cost.** One more round trip and one seal for each promise. A node that names keepers keeps its certificates while one of them is down or runs an earlier release, which is 59 GB a day with 150 hybrid validators.

**What is left.** With one keeper or one archive, that place has the only copy. Two keepers that vouch from one shared archive are one copy too.
