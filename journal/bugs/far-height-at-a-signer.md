# One vote for a far height makes a signer refuse all present ones

**Found by** a review of the signer. It is open.

**Cause.** The guard keeps the votes of its two newest heights, and refuses lower ones, since it no longer knows what it signed there. It does not follow the chain, so it takes the node's word for the height.

| Weighed, and not built | Why not |
|---|---|
| Bound the rise by the time that has passed | The bound must let a validator return after a long outage, on a chain whose pace the signer does not know. Whoever has the node asks for all that it allows, again and again, and stays ahead of the chain |
| Keep the votes of every height that was skipped over | The guard cannot tell a skip from a return, so it could never drop a vote, and whoever has the node fills its disk |
| Sign a height only beside a certificate of the one before | This would work. The signer would have to follow every change of committee from the genesis or a checkpoint, and nodes of 0.4.0 and 0.3 send it no certificates |

The remedy is to replace the validator's keys, which a node that was taken over calls for anyway, and then to reset the guard.

**Test.** Expected to fail: `known_limit_a_guard_signs_at_the_present_height_after_a_request_for_a_far_off_one`.
