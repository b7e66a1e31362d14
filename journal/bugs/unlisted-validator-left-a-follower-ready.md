# A follower that could answer no read said that it was ready

**Found by** a tester of the fixes.

**How it showed.** A follower's `peers` were down, and one other validator had dialled it. It passed `/readyz`, so a balancer kept it, and every read failed after a wait.

**Cause.** Since [the fix of stale reads](wrong-peers-confirmed-reads.md), a read needs a third of the weight or half of the listed peers. Readiness still counted any linked voter.

**Fix.** A follower or standby is stranded unless its linked validators could confirm a read. One function decides both. Its alert, its status and its refusals then name `peers`.

**Cost.** Such a follower no longer passes payments on either.

**Test.** `a_follower_that_only_an_unlisted_validator_has_dialled_is_stranded_until_it_lists_that`.
