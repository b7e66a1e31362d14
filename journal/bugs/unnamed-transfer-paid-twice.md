# A transfer with no reference paid again once its note was gone

**Found by** a reader of the journal, who showed it with a script. A job in a container failed in doubt, and its repeat had no note of that. A reader that died with the report in its pipe did the same.

**Cause.** Each run drew a random reference, and only a local file tied it to the next run.

**Fix.** A wallet derives the reference from the payment. The chain then refuses a repeat, and the command fails with `duplicate`. After a rejection, or a hold that ended unpaid, it derives the next one. `--again` draws a random one, as before.

| Option | Verdict |
|---|---|
| Demand a reference unless at a terminal | It breaks every script, also those that pay once. A container may have a terminal too |
| Search the statement for an equal payment | It misses one that is still on its way, and needs old blocks |
| Derive the reference, and report a repeat as a success | A script that means a second payment would believe that it has made one |
| Derive it, and fail on a repeat | Chosen. Only the runs that are truly ambiguous stop |

**Cost.** A script that pays the same twice needs `--again` or references. Two equal runs that overlap on different machines make one payment, and both can report it.
The run reads the account's orders from before protocol version 5, as one with a reference does. If those are pruned it needs `--again`.

A tester of payments found that the first version called an expired hold made, and that after the raise its note blocked `--again`.

**Tests.** `a_hold_with_no_reference_is_made_again_only_once_it_has_ended_unpaid`, `a_transfer_with_no_reference_is_paid_once_though_no_note_of_it_is_left`.
