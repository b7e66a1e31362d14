# A block's time is its proposer's

**Problem.** Up to version 4 the time is the median of seven proposers' clocks, and rises by at most two minutes a block. A halt therefore leaves a debt, and the chain must either misdate payments or refuse them.
[Three](bugs/wrong-dates.md) [fixes](bugs/time-stopped-payments.md) [in a row](bugs/holds-gave-up.md) grew a module that guessed why the time was behind, and seven known issues remained. None could be fixed under the step.

**Decision.** In version 5 the time is the greater of the parent's and the proposer's clock, and voters judge it when they first prepare a block. [The specification](../docs/specification/time.md) has the rules.
The step was the only bound on a liar in the later rounds, so a time that is far ahead is now refused in every round. The parent's time is never ahead, which leaves one proposal that all voters take.

In the simulator, with four validators, a payment settles within 5 s of the end of a week's halt. Under version 4 that halt costs 5,040 blocks first.

## Choices

All of these were decided on paper, and the winners then tested.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a leader proposes from round 6 | Its clock in every other turn of the committee, if it knows a common time. Else the parent's time | Always the parent's time, which was the first plan. The first height after a halt is the likeliest to lose six rounds, since leaders are still down, and its payments would be dated a week early. Always the clock: liars can show a leader a common time that a needed voter lacks, for good. [A whole turn proved too long](bugs/slow-clock-refused-a-whole-turn.md), so a failed round and a slow clock now end it early |
| Which clock a voter goes by | The one that it would propose | Taking a block that is near either its own or the common clock, as version 4 does. A voter that knows its clock to be wrong would then vote for a liar who matches it |
| How far a set-back may go | To the time that the proposal names | No floor at that height. A later round would then have no time that all voters take but the parent's, so one slow height or one liar would void the proposal |
| Where a statement puts blocks that ran ahead | At the time of the block that set it back | The span of all blocks dated in the period: days overlap, and a bank books payments twice. The proposal's own time: a day that ended between the proposal and its activation would gain payments after it was read as closed |

A day that the blocks' time has passed but the true time has not can still gain payments, so a client now also needs its own clock to call a period closed.

## Wrong guesses

The common time first kept version 4's condition that the clocks near it be most of those heard. A missing common time had cost nothing then. In seed 202, two of four clocks were right and two were wrong in opposite directions.
Nobody had a common time, so each height took up to seven rounds, and a standby missed its 5 s. Safety needs only that those clocks weigh a third, so the other condition is gone.

We also took seven rounds a height for an acceptable price where too few clocks agree. In seed 608 five needed voters had three different times, and each block took about eight seconds.
A node that hears a quorum's clocks and finds under a third near their median knows that the promise about dates is void, so it now proposes and takes the parent's time from round 0.
The first form of that rule asked only for the lack of a common time. A second reading showed that one heavy right clock beside a light wrong one has none either, although the promise holds there.

That rule helps only if the nodes agree on the disarray. In seed 13001986 three of six clocks were wrong, and a liar told each peer another clock, so some had a common time and some had none.
All five honest voters were needed, each side refused the other's blocks, and the timeouts grew until a height took over 30 s. A voter that hears a third of the weight disagree with its time now only doubts such a block,
and prepares it once a third has. Where dates are promised, that third includes a right clock that has made the test itself. Doubting every wrong time would be less code, but a leader with a wrong clock would then cost a timeout.
A voter [now also doubts](bugs/slow-clock-beside-a-lost-link.md) while it hears too few clocks that agree with its own.

## What it costs

- If the clocks give no common time, the time stands still. A height can take seven rounds if the nodes also hear too few clocks, or no third of the weight agrees on any time. Version 4 took any clock then, at no cost in rounds. Payments go on in both.
- A faulty leader of round 6 or later can keep the parent's time, and so date one block's payments before a halt.
- Wrong clocks of a third of the weight can move the time at once, where the step used to slow them. The docs first said that it takes a quorum, but right voters follow the common time: a tester moved it with two of four. That is why the set-back exists.

## Earlier versions

They keep their step, so payments must still wait there. The module of causes, paces and hurried blocks (309 lines with its tests) is replaced by one comparison with no state.
The dates are as safe as before, and the wait is longer: six minutes for each day of a halt at the default pace, and for as long as blocks take over about ten seconds each. A validator with a fast clock that hears no quorum refuses its own clients' payments.

A lag of five years still holds nothing, since it looks the same as clocks in the wrong year. The tests that are expected to fail are
`known_limit_payments_settle_at_once_after_a_halt_before_version_5` and `known_limit_a_payment_has_the_right_date_after_a_launch_that_is_ten_years_late`.

We weighed that limit again, since raising the version now ends any wait. Without it, a running network whose genesis has the wrong year would stop taking payments as soon as its nodes were upgraded.
So it stays. A new network starts in version 5 by default, which has no such limit.

### Voters that hear few clocks

Two of 35,400 seeds gave payments wrong dates, for one cause: a voter with no common time took any block.

- In seed 12011242, a liar led block 1 with a clock that was a day ahead. A voter that heard only the liar prepared it. The liar then signed a commit, so a second voter echoed those prepares by rule 8.
  The median of one clock is that clock, so the time took its full step, and block 3's payments were dated 21 s ahead.
- In seed 12034000, the weights were 3, 3, 1 and 1, and the light clocks were a day slow. One heavy validator exited a block after a halt, which left the other with no common time.
  A light leader saw no lag by its clock and named payments. The heavy voter prepared them, 111 s early, and the other did too after its restart.

Such a voter now tests the block by its own clock. If that fails, either clock may be the wrong one, so it neither prepares nor skips. It prepares once a third of the weight has, which includes a right clock.
So the first right voter to prepare a block has always tested it. A needed voter with a wrong clock waits for one message more, and costs no round.

| Option | Why not |
|---|---|
| Skip by the voter's own clock, as version 5 does | A needed voter with a wrong clock costs every fast round, and [can come to lead every block](bugs/time-stopped-payments.md) |
| Prepare nothing until a quorum's clocks are heard | On paper: lost clocks would cost six rounds a height, although every clock is right |
| Remember the clocks of closed links | On paper: it helps no voter that has just started |
| Wait in doubt until the round times out | Built first. Timeouts grow, so with four different clocks that nobody heard, the second block took 32 s. With a wait that does not grow, it takes 9 s and later ones 5 s |
| Doubt also when a quorum's clocks give no common time | On paper: either a third of the clocks are wrong, or [one heavy clock stands alone](bugs/holds-gave-up.md#what-has-no-fix). Its prepare weighs a third, so it would set the time even if it is the wrong one |

**Cost.** A height takes seven rounds while needed voters hear no quorum's clocks and no third of the weight agrees with a leader's. That took one round before.

**Tests.** `voters_that_hear_no_clocks_skip_a_wrong_clock_before_version_5` and `a_voter_that_hears_few_clocks_takes_no_payment_from_a_slow_leader_after_a_halt` failed before.
`a_needed_voter_with_a_wrong_clock_that_hears_no_other_follows_a_third_of_the_weight` and `clocks_that_all_differ_and_go_unheard_stop_neither_blocks_nor_payments` bound the cost.
To look for other causes, we ran short stories of halts, cold starts, lost clocks and liars on the earlier versions. The old rule broke the dates in 5 of 4,000 seeds, and the new one in none of 40,000.
Both counts include the seeds that were passed over for their version or their clocks.
