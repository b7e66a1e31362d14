# Repairs destroyed or hid intact bodies

**Found by** a tester of history, and one who followed the leads.

**How it showed.** Two nodes mended one object from a copy that ended early, and 75 intact bodies were then in no object. A short repair hid the rest of a longer part.
One damaged body on a node's disk made it prune the other 19 of the epoch, which the archive could not serve. An export of release 0.2 cut an object off at a damaged frame.

**Cause.** A reader left a part at its first damage and never came back. So a repair took all that followed for lost, wrote a shorter object, and saved the old one under a name that the next repair reused.
The uploader released an epoch whatever it lacked.

**Fix.** A reader finds the next intact frame after damage, and goes back to an earlier part where a later one ends. If the damaged frame is a part's first, the part's other frames go into new parts, and
the part is then replaced by that one frame. Every writer writes the same bytes there, so a slow one undoes nothing. Each copy in `damaged/` has a name of its own.
A table is brought up to date even if holes remain. An epoch that the archive lacks a body of stays on the node's disk, and later epochs are pruned past it.

**Tests.** `a_flipped_byte_hides_no_other_frame_and_a_short_repair_keeps_them_all`, `a_writer_that_saw_the_damage_before_another_mended_it_undoes_nothing`,
`a_table_still_leads_to_the_intact_bodies_after_a_repair_that_leaves_a_hole`, `an_epoch_with_a_lost_body_stays_on_the_disk_and_holds_up_no_other`, `a_node_takes_the_lock_that_an_export_of_release_0_2_needs`.

**What was weighed.** Rewriting the part with its intact frames carried over still lets a slow writer put a shorter object over a longer one. A second name for a part would need no overwrite at all,
but the last release could not read the repaired archive.

**What is left.** Release 0.2 cannot be changed. Before it writes, it checks only the directory's lock and the genesis file, which the last release reads in the same way. So a running node holds that lock,
on networks whose genesis 0.2 can read. With no node running on that machine, an export of 0.2 can still cut a damaged object. A node of the last release still repairs as it did.

**Cost.** On those networks the directory cannot be unmounted under a running node.
