# The catching up of time stopped payments, or was missed

**Found by** a tester of [the fix for dates](wrong-dates.md), in five ways:

- With disks so slow that blocks took over 12 s, no payment settled, since the time trails by four blocks however empty they are.
- A launch 100 days and an hour late settled for 30 blocks, and then stopped with 70,000 empty ones to go.
- Three clocks of four jumped by 30 days for 10 s. The chain hurried after them, and its dates then stood for two days.
- A follower was ready in a catch-up, so a draft with "523 s left" expired in 9 s.
- One upgraded validator beside two of 194854a dated a payment a day early.

**Cause.** The rule looked only at the size of the lag, and not at where it came from or whether empty blocks helped. And it needed a common time, which a node that hears few clocks never has.

**The first fix.** `TimeLag` made up only what was lost before a start or in a stall, and only while at least half of the last 16 blocks were quick, empty, and rose by the full step. Any other lag was tolerated.
A wrong clock so cost nine blocks. That let a node with under a quorum of clocks go by its own, for its clients and its own blocks.

**What lost.** At first such a node also skipped leaders by its own clock. In seed 99 a needed voter whose clock was fast then led every block, so the time followed it and no payment settled.
Tolerating just the last lag held payments for good when each block took ten minutes. Three more rules were rejected on paper. An allowance by the median pace stops payments for good if every third block is slow. Asking for a new low of the lag gives up after a second halt.
Holding payments after a jump, at the usual pace, would keep dates right, but lets clocks stop payments for up to ten hours.

**Cost.** Each tolerated lag gave payments early dates, so [a simpler rule](holds-gave-up.md) has replaced that one.

**Tests.** Those of `time_lag.rs`, `a_needed_voter_skips_no_leader_by_its_own_fast_clock`, `validators_that_hear_no_clocks_hold_payments_by_their_own` and `a_fast_clock_that_hears_no_other_holds_its_nodes_payments_for_a_few_blocks`.
