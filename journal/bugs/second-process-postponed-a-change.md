# A second process of one validator postponed a change for good

**Found by** seed 40000866. A replacement of keys locked in at 18 epochs in a row, and two validators never accepted it.

**Cause.** A node accepts a candidate only if it reaches a quorum of members that vote. One needed validator voted on one machine, while another with its keys kept restarting.
Each start said under the same name that it does not vote, and only a vote of a later height undoes that.

**Fix.** A member also counts if it has voted at the last height.

**Cost.** A member that has just stopped voting counts for one more block.

**Test.** `a_needed_member_counts_by_its_votes_though_a_second_process_says_that_it_does_not_vote` failed before.

**What is left.** Such words also make peers skip that validator's turns, and a needed newcomer's report of readiness still goes by them. Neither was tried.
