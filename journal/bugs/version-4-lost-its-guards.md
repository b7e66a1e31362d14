# Release 0.4.0 halted networks of version 4 where 0.3 went on

**Found by** a reader who compared the two releases' tests, and shown on real processes by a tester of the known issues.

**Cause.** Version 5 replaced several rules, and 0.4.0 deleted those for all versions. But every upgraded network runs version 4 until its raise. The tests of those rules were deleted or weakened with them,
and the fault check's driver wrote a key into `signing.keys` by hand.

| How it showed | The rule that is back | Where |
|---|---|---|
| A needed newcomer with one link was seated, and the chain halted | It reports ready only if it reaches a quorum | `governance/src/colleagues.rs` |
| The same in a copy of the home that made its keys | It reports ready only if its record will let it vote | `consensus/src/restart/vacancy` |
| A needed validator replaced its keys in its own running home, and was held back | A node lists such keys after a read barrier, in its own file or its signer's | `vouching.rs`, `strange_keys.rs` |
| A node that was resumed at its rotation needed a second `resume` | The operator's word outlasts that handover | `consensus/src/restart/vacancy` |
| After a day's halt, payments waited for six minutes, and for good behind slow blocks | Blocks that make up for a halt do not wait, and slow blocks widen the allowed lag | `protocol/src/replica/time_lag.rs` |

One rule is new. A validator that was rebuilt without its new key stayed held back when the key was put back, as the runbook advises. Its record had voted up to the activation, and the key only adds to those it voted with.
Another machine can then have signed there only if it was resumed, or ran as an unheard copy. So such a key is judged one height later, by when it has signed here. A signer's node is left out, since it asks nobody anew when keys return.

**Not restored.**

- An earlier release's empty record served a seat that began later. That rule could fork the chain.
- A newcomer signed from its first height. It now waits for two blocks or a stall, which costs seconds.
- Seven expected failures about dates. They showed limits that the guarantees state, and no rule.

**A wrong guess.** I first hurried only a block's turn. The leader still waited for the lanes' batches, which come at the usual pace, so nothing was gained.

**What is left.** A rotated key that is lost and put back at its activation still needs `resume`, since the core cannot tell it from a replacement that was made elsewhere. The limits that these rules had in 0.3 are back too, as expected failures.
Payments still wait over five seconds after an hour's halt, which I had expected the hurried blocks to end.
A tester of this fix found that a node is still held back if it reported its replacement on 0.4.0, and is upgraded after the lock-in. Listing keys that late [had traded a halt for a fork](record-vouched-for-any-keys.md), so that stays.

**Tests.** Those of 0.3 are back. These failed before: two stories in `sim/dates`, five in `cli/imported_keys.rs`, two `before_version_5_` ones in `cli/readiness.rs`, and `a_wiped_node_that_is_resumed_at_its_rotation_needs_no_second_resume`.
The ones on real processes waited in vain, and were ended after 74 s. Two expected failures now pass. The new rule has `a_record_speaks_for_an_added_key_that_is_put_back_only_at_the_height_after_its_last_vote`.
