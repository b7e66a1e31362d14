# `schedule show` failed in a halt

**Found by** a tester of operators' tools. Release 194854a showed it.

**Cause.** The command also reads the supply, which a node now gives only once a quorum confirms that it is current.

**Fix.** It asks for the supply as of the node's height, like the schedule.

**Test.** `the_schedule_is_shown_in_a_halt`.
