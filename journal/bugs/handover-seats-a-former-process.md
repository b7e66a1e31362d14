# A handover can seat a validator's former process

**Found by** seed 205507, which fails with "held back with all its votes". A validator was restored from a backup while its new key was pending. It was resumed, got its seat and voted.
Three blocks later the handover replaced its key, and it no longer had the seat. The chain had stalled, so it was held back.

**Likely cause.** A handover gives a newly keyed member's seat to the id in its last acceptance on the chain. If that is from before the record was lost, the id is a stranger's.
The seed's trace fits that, but the id in its acceptance was not read. The story below brings it about on purpose.

**Still open.** No fix was tried. The node signs nothing wrong, and claims the seat again if the chain moves without it. Otherwise it needs `resume`.

**Expected to fail:** `known_limit_a_needed_validator_votes_after_a_rotation_that_its_new_acceptance_has_missed`.
