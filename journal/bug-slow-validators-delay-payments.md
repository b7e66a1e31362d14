# Slow validators delay payments

**Found by** a reading of the journal and of the stories whose limits had changed since release 0.2. No payment is lost or wrongly answered.

## A slow leader keeps its turns

**Cause.** Only a leader whose round was skipped is benched, since the order of leaders must follow from the headers. One that proposes just within the timeout leaves no trace there.

**What failed.** [Skipping leaders that seemed slow](late-blocks.md#a-slow-leader) gained nothing. Benching on peers' complaints [let liars keep every honest validator from leading](inclusion.md), and was removed.

**Expected to fail:** `known_limit_a_leader_that_always_proposes_just_within_the_timeout_is_passed_over`.

## A late validator's own payments miss a block

**How it shows.** Ten of 33 simulated validators send everything up to 250 ms late. Of 200 payments that enter there, 104 miss the next block. None misses two, and other validators' payments lose nothing.

**Cause.** Their batches reach the leader after it has cut the block. In release 0.2 their peers complained of them, and others then carried their payments. [Those complaints are gone](looser-limits.md#late-validators-their-own-payments-may-lose-a-block), since liars could abuse them.

**Open.** No other fix was tried, and none is shown to be impossible. A node could cut earlier once its own batches keep missing their blocks.

**Expected to fail:** `known_limit_the_payments_of_a_late_validator_miss_no_block`.
