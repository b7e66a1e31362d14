# `restore` failed for lost genesis accounts, though the node could pay

**Found by** a developer, who harmed each kind of object in an archive, and compared the verdict of `restore` with whether a lone validator then paid.

**Cause.** The lack of the genesis accounts was an error even if a later snapshot had been taken, from which the node starts.

**Fix.** It is then only a warning, as the lack of old bodies is. The node shows the gap, and fetches them from a peer.

**Cost.** A script sees success where only an audit of the node at depth `transfers` would fail.

**What the comparison leaves out.** A node that has lost its data does not take an archive for its own if that has also lost the node's mark. `restore` succeeds, and `resume` refuses.
An audit passes if a later snapshot or a segment of the log is lost, since those follow from the history. It fails if one is damaged.

**Tests.** `a_later_snapshot_makes_up_for_lost_genesis_accounts`. The comparison is `restore_and_audit_tell_the_truth_of_a_damaged_archive`, and the same `_in_the_old_layout`.
