# A lying relay kept a node from blaming any lane

**Found by** a reader of the code. A relay that said every block that it had started anew kept its subscriber passing transfers to a lane that withheld its batches.

**Cause.** A node that loses a relay misses batches by its own fault, so it blamed no lane for six blocks. A relay can get itself lost at will.

**Fix.** A lost relay excuses only the lanes of its own column, and a column at most once in 32 blocks.

**Cost.** A column that really loses two relays within 32 blocks may have an honest lane distrusted for 32 blocks. This node then passes it nothing, and as a leader names its batches only if most hold them.

**Tests.** `a_lane_that_withholds_is_distrusted_whatever_a_relay_says`, and `a_relay_that_keeps_going_does_not_shield_the_lanes_of_its_own_column`.
