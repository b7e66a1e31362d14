# Busy followers shut out a quiet one

**Found by** a tester of the ledger's promises. Three followers passed bulks to one validator. A fourth follower's single payments then waited for 14 to 64 blocks, and it answered `undecided` and `stalled`, though blocks were half empty.

**Cause.** All guests of a validator had one allowance for each height, first come, first served. Two busy ones used it up as the height opened, and the rest was dropped.

**Fix.** Two reserves stand behind that allowance, each half its size. One is for guests that pass a single transfer or control message. Of the other, each linked guest has an equal part.
Both are bounded for all guests together, since anyone can link again under a new name. In the finder's script with ten validators, the payments now wait for one or two blocks.

**Cost.** Guests can make a lane check and carry twice as much.

**Weighed and dropped.** Equal parts alone: with small blocks or many guests, a part is less than one bulk or lattice transfer.

**What stays open.** Followers that are all busy do not take turns. The last to pass can lose each time, and its clients must then use another node.

**Tests.** `busy_guests_shut_out_no_quiet_one`, `guests_that_link_again_and_again_pass_a_bounded_amount` and `known_limit_busy_guests_take_turns`.

[One fair queue](../fair-queue.md) has since replaced this fix, and the expected failure is an ordinary test.
