# A few early skips cost a block 400 ms

**Found by** the timelines of the migration run on 150 machines of one core. Three of its four slowest blocks were stored 610 to 700 ms after they were due, where 150 to 200 is usual.

**Cause.** In each, 9 to 38 of about 106 live validators skipped a live leader, whose last vote or cut they had not seen. The block was prepared all the same, 190 to 260 ms after it was due (inferred from when it was executed).
But a validator that has skipped cannot vote commit, and with 29% down a quorum can spare only six. The next leader waited for that commit, for the usual time to a prepare certificate and 100 ms more, and only then proposed the block again.

**Fix.** That leader now proposes once those who have voted at this height, less those who skipped, are no quorum. It first gives stragglers the time that a silent leader gets, 30 ms or more.
Without that wait, one liar's skip would add a round of votes to every block. By those timelines such a block should be stored about 200 ms sooner (calculated). It was not measured on machines.

**Left.** The early skips themselves. They are the price of skipping a dead leader in the block's idle time.

**Test.** `a_prepared_block_is_proposed_again_at_once_if_skips_leave_no_quorum_to_commit_it`.
