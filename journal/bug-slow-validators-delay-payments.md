# Slow validators delay payments

**Found by** a reading of the journal and of the stories whose limits had changed since release 0.2. No payment is lost or wrongly answered.

## A slow leader keeps its turns

**Cause.** Only a leader whose round was skipped is benched, since the order of leaders must follow from the headers. One that proposes just within the timeout leaves no trace there.

**What failed.** [Skipping leaders that seemed slow](late-blocks.md#a-slow-leader) gained nothing. Benching on peers' complaints [let liars keep every honest validator from leading](inclusion.md), and was removed.

**Expected to fail:** `known_limit_a_leader_that_always_proposes_just_within_the_timeout_is_passed_over`.
