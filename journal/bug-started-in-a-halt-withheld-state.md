# A node that started in a halt withheld the schedule

**Found by** a tester who checked a record of clients' requests. For as long as the halt lasted, it answered `catching_up` for the schedule, the validators, the stream, statements of closed ranges and all that had `stale=true`.

**Cause.** These routes waited until the node had caught up, which a node that starts in a halt never learns.

**Fix.** They also answer if the node sees a halt, is not cut off, and has every block that it knows of. Answers about the present, and submissions, are refused as before.

**Test.** `a_node_that_starts_in_a_plain_halt_gives_final_and_stale_answers_too`.
