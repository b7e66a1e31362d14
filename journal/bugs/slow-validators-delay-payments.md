# Slow validators delay payments

**Found by** a reading of the journal and of the stories whose limits had changed since release 0.2. No payment is lost or wrongly answered.

## A slow leader keeps its turns

**Cause.** Only a leader whose round was skipped is benched, since the order of leaders must follow from the headers. One that proposes just within the timeout leaves no trace there.

**What failed.** [Skipping leaders that seemed slow](../late-blocks.md#a-slow-leader) gained nothing. Benching on peers' complaints [let liars keep every honest validator from leading](../inclusion.md), and was removed.

**Expected to fail:** `known_limit_a_leader_that_always_proposes_just_within_the_timeout_is_passed_over`.

## A late validator's own payments miss a block

**How it shows.** Ten of 33 simulated validators send everything up to 250 ms late. Of 200 payments that enter there, 104 miss the next block. Other validators' payments lose nothing.

**Cause.** Their batches reach the leader after it has cut the block. In release 0.2 their peers complained of them, and others then carried their payments. [Those complaints are gone](../looser-limits.md#late-validators-their-own-payments-may-lose-a-block), since liars could abuse them.

**Open.** No other fix was tried, and none is shown to be impossible. A node could cut earlier once its own batches keep missing their blocks.

**Expected to fail:** `known_limit_the_payments_of_a_late_validator_miss_no_block`.

## Some missed two blocks or more

**Found by** the story of the ten late validators, in which 1 of 200 payments began to lose two blocks.

**A wrong guess** was that [signing on the log's thread](../one-guard.md) had slowed the node. But the story had held only by its seed. Before that change (30d09124), 2 of 35 other seeds
lost such a payment. After it, 8 of 60 did. Samples so small do not tell those rates apart, but the four runs that I traced all failed in code that is older.

**Cause.** A leader names a relayed batch only once its lane has vouched for it. In each trace the leader had held the batch for over half a second, and the word came 8 to 62 ms after its proposal.

- A lane whose cut had missed a block told the next leader only at the commit, or at its next cut. After a late block the next one is due much sooner than usual.
- A skipped round benches its leader, which shifts the next height's leaders. Lanes foretold those from the old bench, and so told the wrong ones.

**Fix.** At its cut a lane also vouches to the leader of the next height, and it works that leader out anew after each skipped round.
That is one more small message a block from a lane that has batches, and none in a network without relays. Vouching to everyone after a skip was not built, since it would cost a message for each pair just when a leader has failed.

**Test.** `the_next_leader_knows_a_lanes_batches_before_the_block_that_they_miss_commits`. At 30d09124 it loses 4 of 10 payments, with a skip and without. The first story keeps its seed and its limits.
On the same 60 seeds, the payments that lose more than one block fell from 9 of 12,000 to none. The two halves of the fix were measured only together.

**What is left.** The story's "no timeout" also held only by its seed. It now takes six seeds, and allows fewer timeouts in a run than the third that ends a round. Some node times out in 8 of the 60 runs, before the fix and after it, and in 6 of 35 at 30d09124. No run had more than 7 timeouts.
In three traces, a few nodes skipped a round in which a late validator had proposed. The likely reason is that its proposal takes up to 250 ms, and `PROPOSAL_SLACK` is 170 ms. No prompt validator's payment missed a block in any run.
