# An audit passed data that it had not read, and left out approvers

**Found by** testers of history and of the schedule, and one who followed the leads.

**How it showed.** With an I/O error on the last file of headers, an audit passed 99 of 149 blocks and said nothing. Damage in `unsigned/` passed too. And a change whose approvers had later asked to cancel it
was shown as approved by a twentieth of the weight.

**Cause.** The listing of a directory leaves out a file that it cannot look at. The check of a directory skipped `unsigned/`, and ended at a hole. The approvers were read from the state at the activation, where a cancellation has removed its sender's approval.

**Fix.** The audit asks for the epoch after the last that was listed, and for the part after the last of an epoch that ends early. An error there fails it. The first fix missed the second case, which the tester of the fixes found. It checks frames past holes, and `unsigned/` wherever `bodies/` is not whole. It notes each approval that a block
applies, and lists cancellers apart. A range's report carries those notes, so that a join gives what one audit gives.

**Tests.** `headers_that_cannot_be_looked_at_do_not_shorten_a_passing_audit`, `later_headers_that_cannot_be_read_do_not_pass_for_the_end_of_their_epoch`, `damage_to_the_only_copy_of_unsigned_bodies_is_found_also_past_a_hole`,
`those_who_gave_a_change_its_turn_and_then_asked_to_cancel_are_among_its_approvers`, `an_approval_that_was_withdrawn_before_the_change_got_its_turn_is_reported`.

**What failed.** The first fix read the approvals from the state between blocks, and only those of the pending proposal. It missed one that was withdrawn earlier, or in the block that gave it.
A first test of the later part used a link to itself as the bad file, and passed without the fix.

A range cannot know of an approval that was given and withdrawn before it. Its report marks such a canceller with `may_have_approved`, and the join settles that.
