# Two runs on one machine both reported `paid_now`

**Found by** `of_runs_on_one_machine_that_pay_one_file_at_once_only_one_has_paid_now`, which failed once on a busy machine.

**Cause,** by reading. A run took its slot only after its search. Another could pay and free that slot in between. The slow run then signed the same order, and took its receipt for its own. The money moved once.

**Fix.** A run takes its slot first, as Python does. Its search then reaches the newest receipt that this machine has acknowledged.

**Cost.** One more certificate, if another run has ended since this one began.

**Test.** That one. No test forces this order of events.
