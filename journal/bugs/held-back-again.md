# Seed 508: a node with all its votes said that it was held back

**Found by** the simulator's judge. A node was held back for a moment, and then voted once a quorum had vouched for the height. After a pause at that same height it said `held back` again.

**Cause.** Only a new height or a resume cleared the flag. Voting had merely hidden it.

**Fix.** A process that begins to ask anew forgets it.

**Test.** `a_process_that_was_once_held_back_does_not_say_so_again_after_a_pause`.
