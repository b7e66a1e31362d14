# Two rules said what a node serves after a start in a halt

**Found by** a tester of the fixes for halts. A follower, or a validator with an old disk, served the stream and old look-ups by reference. A validator that was alone refused those look-ups, and one test could not pass.

**Cause.** [One bug](start-in-a-halt-withholds-the-schedule.md) was fixed twice at the same time. One fix let any node answer unasked that saw a halt and was not cut off. The other moved six routes to a stricter rule.

**Fix.** The looser rule is deleted, since a node with an old disk that hears one peer as old would answer before it has caught up. Look-ups by reference follow the stricter one, `waits_with_its_record`.

**Cost.** After a start in a halt, no node serves the stream, and a follower gives no state. Those of 194854a do the same.

**Test.** `a_node_that_starts_in_a_plain_halt_gives_final_and_stale_answers_too`. It now also demands that the schedule, the validators and the stream are refused unasked.
