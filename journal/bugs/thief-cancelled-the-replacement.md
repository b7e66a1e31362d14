# A thief withdrew the approval of its victim's new keys

**Found by** a reviewer of the known issues, and shown on real processes.

**How it showed.** Three of four validators approved new keys for one of those three. A copy of its old home ran `schedule cancel`, and the proposal was postponed at every epoch.

**Cause.** Version 5 counts approvals again at the cut-off and at the handover, and a cancellation takes one back. It ignores the replaced keys' declines, but not their cancellations.

**Fix.** In [version 6](../version-6.md), a cancellation by the keys that a proposal replaces leaves its approval standing. It still counts toward the quorum that ends a proposal, or a lone validator could never cancel its own replacement.
On version 5 a node's API refuses such a cancellation, which stops only a thief with no node of its own.

**Cost.** An operator that has approved its own new keys by mistake needs the others to cancel.

**Tests.** `stolen_keys_cannot_take_back_the_approval_of_their_replacement`, whose story fails on version 5, and `replaced_keys_can_complete_a_cancellation_and_nodes_of_version_5_offer_no_other`.
