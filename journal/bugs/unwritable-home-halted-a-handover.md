# Nodes that could not write their home all ended at the next handover

**Found by** a tester who followed up users' reports.

**How it showed.** Two of four nodes could write `data/` and `keys/`, but not the home. They voted and reported ready. At the activation both exited, and the chain halted.

**Cause.** The anchor is first written at the first handover, by every node in the same block, and a failure was fatal.

**Fix.** A start tries whether the anchor could be written, and refuses if not. A running node tries once a second, with a file that has no name. While that fails it reports ready for nothing, and raises an alert.
A failed write of the anchor no longer stops the node: it is tried again each second. Readiness alone would not do, since another validator's rotation is a handover too.

**Tests.** `a_node_that_cannot_write_its_anchor_does_not_start`, `nodes_that_cannot_write_their_anchors_pass_a_handover_and_write_them_later`,
`an_unwritable_home_or_a_damaged_key_file_postpones_a_change_until_it_is_mended`.

**Cost.** A home that was read-only must be made writable before the upgrade. While the alert fires, the anchor may be behind, and a node whose `data/` is wiped then trusts the older committee.
