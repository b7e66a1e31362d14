# A standby resumed on a guard that its active node had found to lack votes

**Found by** a tester of the signer's fixes.

**How it showed.** A guard's files were written back in place. The node saw that its own record had later votes, and was held back. When it restarted, the standby got the signer, resumed by itself, and the chain forked.

**Cause.** The finding stayed in one process.

**Fix.** The node tells the signer, also if it is a peer that shows the vote, and the guard then counts as reset.

**What failed.** At first the signer took that from any node. But one that wakes from a pause is shown its standby's votes, and so spoiled a sound guard. Two stories of takeovers caught that. Only the process that is served, and has read the guard, is believed.

A second tester then forked the chain by a slow start: the node lost its lease before it had told the signer. So a node now names its last vote in its first request, and the signer judges that in the same step.
A third started the node before its signer, so that this request went nowhere. The node now repeats the vote until it is answered.

**Tests.** `a_node_that_starts_before_its_signer_still_names_its_last_vote`, `a_guard_counts_as_reset_as_soon_as_any_node_starts_with_a_vote_that_it_lacks`, `a_guard_that_one_node_has_found_to_lack_a_vote_vouches_for_no_other_node`, `a_node_knows_when_a_peer_has_shown_a_vote_that_the_guard_lacks`.

**Left.** Until the node with the later votes reaches the signer, the standby sees a rollback with no trace. So it does beside a signer of an earlier release.
