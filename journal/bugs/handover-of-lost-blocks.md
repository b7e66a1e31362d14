# A handover or a snapshot of lost blocks failed a true history

**Found by** a tester of the archive's fixes. The export and the snapshot were found by reading.

**How it showed.** A lone validator died between the uploads of a handover and of its headers, came back from a backup, and ended that epoch with no change of committee.
An audit then called the archive `bad`, and `restore` failed. After a later rotation, `restore` could not mend the node's handover, and an export would leave the true one out.
A snapshot of a lost block failed the audit of each range that started from it.

**Cause.** Readers took every handover that was listed and had a valid seal, and found one by its place in the list. Nodes write handovers and snapshots before the headers, and delete nothing.

**Fix.** The headers decide.

| Reader | Now |
|---|---|
| An audit, and `restore` | Pass over a handover if the header before it keeps the committee. An audit also leaves out those beyond the last epoch |
| Mending a handover | Takes the committee that the archive's headers name, then the node's own copy, and last one whose header the archive lacks |
| An export | Counts the archive's last handover as held only if the node has the same committee there |
| An audit of a range | Starts from an earlier snapshot if the nearest is of another block of its height |

Those headers are not yet verified when they decide. That gives a forger nothing, since it could as well delete the object, and what is used is still verified.

**Cost.** The headers before each handover, and the start of a range's snapshot, are read once more. An audit of a range says `missing` if the store fails to give such headers from before the range, though not if they are absent or damaged.

**Tests.** `a_handover_that_no_header_calls_for_is_passed_over`, `a_range_passes_over_the_snapshot_of_a_block_that_all_nodes_lost`.
The store in `a_history_against_the_anchor_is_refused_before_anything_is_kept` now allows for the added read, so that it still turns only after the check.
