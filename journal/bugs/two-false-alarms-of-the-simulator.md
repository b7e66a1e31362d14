# Two false alarms of the simulator

A seed replays only on the commit that is named with it.

## A node that "lacked its key"

Seed 7016110 on 762926fd ended with a node that said for 360 blocks that it lacked a key. It was the standby by then, and every standby says that.

The calm had set the active node to lose its signer's reply at its next vote, and waited for that. But the chain still stood from the storm, so the signer rightly turned to the standby first, and that vote never came.
The calm now waits until the reply is lost or the node is displaced. The standby must still vote within 5 s.
The test is `a_fault_that_waits_for_the_active_nodes_next_vote_is_over_once_a_stall_has_displaced_it`.

## A snapshot of a marked record

Five of 58,500 seeds said that a validator signed though it had forgotten statements: 7028094, 7029739 and 7031738 on 762926fd, and 7041891 and 7047777 on 289d7e57.
In each, a snapshot of a volume had been put back in a stall, which the guarantees count as a fault. The judge excused that only if the record had no mark of a loss, since a mark holds a node back from a vacant seat.

But a wiped validator keeps its mark for a block after it has got its seat. If the power fails then, rule S2 must let it sign, and a snapshot of that moment is the same disk.
No node can tell the two apart. `a_power_cut_needs_no_operator_though_a_record_is_still_marked_from_a_wipe` shows the case that the rule is for.

So the judge now excuses that case, and still counts the validator toward the fault bound. A second reader found the first form of the excuse too wide: it lasted as long as the mark,
also after a peer had shown a vote that the record lacked, when rule S3 must hold the node back. It now ends once the record has dropped its earlier ids.
`a_snapshot_of_a_marked_record_is_held_back_once_a_peer_shows_a_vote_that_it_lacks` holds the node to that.
