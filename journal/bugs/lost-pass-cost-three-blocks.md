# A lost pass cost three blocks

**Found by** a review of the stories whose limits had been loosened since release 0.2, where it cost one. This entry was written afterwards, from commit 767fbca1.

**How it showed.** A busy entry node passed transfers to a peer, and the message was lost. They waited for three blocks, until the node offered them again.

**Cause.** The node took a pass back early only if the peer's lane had sent no cut. A peer that had never got the pass still cut empty batches.

**Fix.** It also takes a pass back after one block if that lane has stayed empty. The pass may have come just after a cut, so the peer counts as having lost it only after a second empty block.

**Cost.** Such transfers can be in two lanes, and the second copy is dropped. A pass that is lost on its way to a lane with other transfers still waits for three blocks.

**Test.** `what_was_passed_to_a_lane_that_never_got_it_is_in_the_next_block`.
