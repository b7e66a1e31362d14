# Blocks' times ran ahead or behind

**Found by** a tester of clocks, and a tester of reported doubts. With two of seven validators down and two a day fast, a payment was dated over an hour ahead, and today's statement was called closed. After a launch 14 days late, payments were dated 14 days back.

**Cause.** The time is the median of the last seven leaders' clocks, which a minority holds now and then. It never falls, and rises by at most 120 s a block.

**Fix.** That rule is frozen, so what changed is what nodes put into it. Validators tell each other their clocks on each new link, every 30 s, and when a clock is set. The **common time** is the median by weight,
if the clocks within 10 s of it are most of those heard and a third of the committee. Right clocks meet both while a quorum is up, and wrong ones under a third never do.

- A leader whose clock is over 10 s from the common time proposes the common time. So a wrong clock costs no round.
- In a fast round, a voter skips a new block whose clock is over 20 s from both the common time and its own. That stops liars and nodes of earlier releases.
- While the chain's time is over 45 s and seven block times behind, leaders propose blocks with no transfers, and do not wait for the pace. Voters skip a fast round's block that has some,
  and nodes answer payments and `/readyz` with `catching_up`. These blocks are fewer than the halt has cost, so no height comes sooner than it was planned.

Later rounds take any clock, and with no common time none of this applies. So no clock decides validity or halts the chain.

**Cost.** A halt stops payments for one more quick block for each two minutes of it. After a launch 14 days late, one validator on a busy machine took its first payment after 54 s.
At 150 validators those 10,080 blocks should take over half an hour. Clients take no state as current meanwhile, since its time is old and the node is not ready.
At first it also [stopped payments where that could not help](time-stopped-payments.md).

**What failed.** Leaders' clocks in proposals need no new message, but a third of 150 validators takes a minute to lead, and a restarted network is blind for that long. Corrected clocks also feed on each other, so a time
could outlast every clock that it came from. In two seeds one heavy validator's wrong clock held everybody's payments, so a single clock no longer counts against others. Going by a voter's own clock lets a wrong voter cost every fast round while a third is down.
A new protocol version with no limit on the step would not help a network before it activates, and its first three blocks after a halt would still be early.

**Open.** A lag of over five years is [not made up first](holds-gave-up.md#what-has-no-fix), so payments get early dates.
Nor does it help that one heavy validator has the only right clock, as seed 70868 showed. All nodes then see just what they see if that clock alone is wrong, so no rule can date these payments and leave those unheld.
The judge excuses the heights at which it hears no other right clock, and `known_limit_one_heavy_validators_right_clock_dates_payments_against_all_others` shows the case.
While nodes of earlier releases weigh two thirds, they decide as before.

**Tests.** The stories of `crates/lab/tests/sim/dates.rs`, and `the_first_payment_after_a_late_launch_has_the_true_time` on real processes. The judge checks the date of every payment in every run, and seeds draw late launches and a wrong clock that the liars share.
`known_limit_a_payment_has_the_right_date_after_a_launch_that_is_ten_years_late` is expected to fail.
