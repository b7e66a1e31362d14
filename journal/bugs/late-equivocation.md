# An equivocation was not reported if its second vote came late

**Found by** a tester of the core. Two copies of a validator both proposed at 11 to 28 heights, one of them 300 ms later, and no honest node reported it.

**Cause.** `consider` dropped a vote for a height that was committed or committing, with no look for a conflict.

**Fix.** A node keeps the votes of the last ten heights unverified, and verifies a pair that conflicts, once for each signer and height. The previous height alone would not do, since 300 ms can be three blocks.
It keeps none of an earlier committee, whose keys may be broken. A forged pair blames nobody, so a relay that forges can hide a late vote of its column from its own subscribers.

**Cost.** About 10 MB with 150 validators and lattice keys.

**Tests.** `an_equivocation_is_reported_though_its_second_vote_comes_after_the_commit` and `a_late_vote_with_a_bad_signature_shows_no_equivocation`.
