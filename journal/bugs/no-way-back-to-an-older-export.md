# No step led back to an export from before a change of keys

**Found by** a tester of the operator's guides.

**How it showed.** After the loss of `data/`, `restore` refused an export that ended before the node's anchor. `--give-up-above`, which sets an anchor aside, refused a node with no state.

**Cause.** It demanded the state at the given height before it looked at the anchor.

**Fix.** A node with no blocks gives up just its anchor. The error of `restore` and the guide name that step.

**Test.** `a_wiped_network_goes_back_to_an_export_from_before_a_change_of_keys`.

**What that fix missed.** A second tester took the guide's step where no key had changed since the export, and it failed, as did a repeat. It now succeeds for any node with no headers.
The test is `a_wiped_node_gives_up_its_blocks_though_no_key_has_changed`.
