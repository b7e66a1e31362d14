# A guest that alone held old bodies was never asked for them

**Found by** seed 502. A validator had caught up without one block's signatures, and the other validators had pruned them. A standby or a follower still had them, and the validator lacked them for good.

**Cause.** A peer becomes a source with its first claim of a height. A guest makes one only when its link opens, and that message was lost.

**Fix.** Every 16 blocks the replica already names to the executor the peers that are not ahead. It now also names those that have claimed nothing, and the answer about their stock shows their height.

**Test.** `old_bodies_come_from_a_guest_whose_first_word_was_lost`.
