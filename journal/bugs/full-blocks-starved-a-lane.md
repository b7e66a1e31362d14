# Full blocks gave one lane no room

**Found by** a tester of the ledger's promises, with 20 honest validators, blocks of 1 MiB and a client that flooded bulks. The figures are the most blocks that another client's request waited, with real processes.

| The request | Before | After |
|---|---|---|
| A bulk of 256, through a validator with half the others' weight | Over 60, and then `undecided`, as long as the flood lasted | 10 |
| One payment, through a follower | 31 | 4 |

**Cause.** A leader ranked whole batches by what their lane had used at their end, for its weight, and a full block drops its tail. So the lane that was furthest over its share came last in every block, even if only by one payment.

**Fix.** Batches within their lane's share still go first. Any other is ranked by a point within it that moves with the height, so lanes take turns with the rest of the room (`executor/overflow.rs`).
The order is the leader's choice, so no rule of the chain changes. A leader of an earlier release keeps the old order.

**Cost.** A lane that is a little over its share no longer always goes before one that is far over it.

**What stays open.** A lane's turns come in proportion to its weight, and a dropped batch is offered again only every third block. At a tenth of the others' weight a bulk waited for up to 85 blocks in the unit test, though 12 blocks' shares would hold it.

**Tests.** `the_lane_that_is_furthest_over_its_share_gets_room_within_twelve_blocks`, `a_lane_within_its_share_always_gets_room` and `known_limit_a_very_light_lanes_bulk_waits_only_twelve_blocks_more_than_its_share_needs`.

[One fair queue](../fair-queue.md) has since replaced this fix, and the expected failure is an ordinary test.
