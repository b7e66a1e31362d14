# A follower that could answer no read said that it was ready

**Found by** a tester of the fixes.

**How it showed.** A follower's `peers` were down, and one other validator had dialled it. It passed `/readyz`, so a balancer kept it, and every read failed after a wait.

**Cause.** Since [the fix of stale reads](wrong-peers-confirmed-reads.md), a read needs a third of the weight or half of the listed peers. Readiness still counted any linked voter.

**Fix.** A follower or standby is stranded unless its linked validators could confirm a read. One function decides both. Its alert, its status and its refusals then name `peers`.

**Cost.** Such a follower no longer passes payments on either.

**Test.** `a_follower_that_only_an_unlisted_validator_has_dialled_is_stranded_until_it_lists_that`.

**A peer that was taken out still counted.** A further tester found that the mesh worked out its listed validators only when a link changed, and not when `peers` did. It now does both. `validators_that_are_taken_out_of_a_followers_peers_stop_counting_with_no_restart` shows it.

**Still open.** The same tester showed a follower whose listed peers are linked, but are mostly cut off from the other validators. It is ready and fails every read, where release 0.4.0 was not ready. Counting only peers that say they vote is untried, and would be wrong for a validator that answers while it waits for its seat. Take those peers out of `peers`. `known_limit_a_follower_is_not_ready_while_most_of_its_peers_are_cut_off` shows it.
