# `keyturn status` said nothing while payments waited

**Found by** a tester of [the fix for dates](wrong-dates.md). While the blocks' time caught up and no payment was taken, it said only "Committing blocks".

**Cause.** Only `/readyz` and refusals told of the hold.

**Fix.** `/v1/network` has `time_is_behind`, and the command prints a line for it. That costs nothing.

**Test.** `an_operator_is_told_that_the_time_is_catching_up`.
