# Nodes gave up on the time, and dated payments early

**Found by** the testers of [the first](wrong-dates.md) and [the second fix for dates](time-stopped-payments.md), and kept as known issues. With every clock right, payments were dated hours or days early
after a launch or a halt of over 100 days, after a halt if blocks took over 10 s, after a long halt that short ones followed, and after most clocks were corrected or their machines were suspended.

**Cause.** It was one in all cases. A node counted blocks that seemed not to help, and at the ninth it tolerated the whole lag, however long. The count was there for two small things:
slow blocks always trail by more than a minute, and a node's own clock may be fast. But it measured neither, so each excused a lag of any size.

**Fix.** The count and the tolerated lag are gone. Payments wait for any lag, whatever its cause, and those two things are measured and left out of it.

- The time may trail by 45 s and seven blocks at the chain's actual pace. That is the mean of the quickest four blocks in a row among the last 12, so one or two halts do not change it. No block counts as over two minutes, so this never excuses more than 15 minutes.
- What most of the last seven leaders' clocks are behind the node's does not count, since the time would never follow it there.

Only a lag that began with a start or a stall hurries the blocks, as before. So clocks that jump for a moment bring no height forward.

**What lost.** With the last 16 blocks, disks that turned slow held payments for 13 blocks on real processes, where the count had held them for nine. The rest lost on paper. The median pace holds payments for good if every third block is slow. The mean pace lets one halt excuse itself. The quickest seven blocks in a row are spoiled by two halts.
Not following clocks that are years ahead would protect the dates, but leave a genesis that was dated 1970 in that year for good.

**Cost.** A halt of a year stops payments for 262,800 quick blocks more. If most clocks are fast by the same amount, payments wait until they are corrected or the time has followed them, which is six minutes for each day at the default pace.
Before, they did so only after a stall or a restart. A halt takes as long again to make up if blocks take a minute each.

These blocks also count toward a freeze's activation and a late-key window, since only heights may decide those. Neither ends sooner than it would have without the halt, but each day of it takes six minutes from the time to rekey at the default pace.
Letting rekeys through was not tried: batches mix them with payments, and a voter sees only the number of a block's transfers. A grant recovers whoever misses the deadline.
`known_limit_a_halt_leaves_blocks_for_orders_before_a_height_that_was_announced` shows it.

If blocks turn slow, payments wait until the pace has followed, for up to 12 blocks (`known_limit_blocks_that_turn_slow_hold_no_payment`). A tester saw ten, on slow disks.

## What has no fix

Earlier releases fix the rule that time rises by at most 120 s a block. So a lag of a day costs either 720 blocks with no payments, or wrong dates. No rule has a third choice.

| Case | Why no rule gets it right | The choice | Test, after `known_limit_` |
|---|---|---|---|
| Every block takes over two minutes | The lag grows even if all blocks are empty. A rule either never takes a payment again, or misdates it | Payments go on after 12 such blocks, and wait again at the first quicker one | `payments_have_the_right_date_if_each_block_takes_over_two_minutes` |
| The chain halts again before it has caught up | No block between the halts can have the right time | They wait, since these blocks do gain | `a_chain_that_halts_again_before_it_has_caught_up_takes_payments_in_between` |
| Most clocks are set forward wrongly | Each node reads and hears just what it does when slow clocks are corrected, where it has to wait | They wait. Blocks commit, and setting the clocks back ends it | `most_clocks_hold_no_payment_if_they_are_set_forward_wrongly` |
| The launch is over five years late | It looks the same as a timely launch with clocks in the wrong year, the validators' or the founders'. With no limit, a genesis dated 1970 would take no payment for 15 million blocks, and no operator could end that | Payments go on. The limit is above any likely halt, and below the years that broken clocks show | `a_payment_has_the_right_date_after_a_launch_that_is_ten_years_late` |
| One heavy validator has the only right clock | It looks the same as if that clock alone were wrong, and one clock must not stop everybody's payments | Payments go on | `one_heavy_validators_right_clock_dates_payments_against_all_others` |
| Under a third of the weight is up and upgraded | If earlier releases are a quorum, they need no other vote. If not, they tell no clocks, so the upgraded ones hear under a third, all of which may be wrong. Skipping leaders by such a clock [failed in seed 99](time-stopped-payments.md) | Upgraded nodes hold their own clients' payments until the time has caught up | `one_upgraded_validator_keeps_earlier_releases_from_dating_payments_early` |

Counting a lone clock whose validator is a quorum was tried, and dates the heavy validator's case rightly. But its wrong clock then holds everybody's payments and moves the time ahead for good.
Of 89 seeds with such a founder, 80281 and 180800 broke P7, so it was undone.

That a lag had reached five years is not stored. If a third of the weight restarts once it is shorter, payments wait for the rest (`known_limit_a_lag_that_was_too_long_to_make_up_holds_no_payment_after_a_restart`).
A node cannot refuse to start five years after genesis: with an empty disk, it cannot tell a late launch from an old chain. Refusing only the first block would strand a genesis with a wrong year, which earlier releases launch.

A node holds its own clients for the whole lag even beside a quorum that pays anyway, since it would otherwise misdate their payments (`known_limit_a_node_soon_stops_holding_payments_beside_a_quorum_that_takes_them`).

**Tests.** Those of `time_lag.rs`, `a_launch_that_is_years_late_dates_no_payment_early`, `a_payment_has_the_right_date_after_most_clocks_are_set_forward`
and `a_payment_has_the_right_date_after_a_halt_if_blocks_take_over_ten_seconds`.
