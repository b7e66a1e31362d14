# The catching up of time stopped payments, or was missed

**Found by** a tester of [the fix for dates](bug-wrong-dates.md), in five ways:

- With disks so slow that blocks took over 12 s, no payment settled, since the time trails by four blocks however empty they are.
- A launch 100 days and an hour late settled for 30 blocks, and then stopped with 70,000 empty ones to go.
- Three clocks of four jumped by 30 days for 10 s. The chain hurried after them, and its dates then stood for two days.
- A follower was ready in a catch-up, so a draft with "523 s left" expired in 9 s.
- One upgraded validator beside two of 194854a dated a payment a day early.

**Cause.** The rule looked only at the size of the lag, and not at where it came from or whether empty blocks helped. And it needed a common time, which a node that hears few clocks never has.

**Fix.** `TimeLag` makes up only what was lost before a start or in a stall, and only while at least half of the last 16 blocks were quick, empty, and rose by the full step. Whatever lag a block leaves otherwise is tolerated, and does not count later.
A wrong clock so costs nine blocks. That lets a node with under a quorum of clocks go by its own, for its clients and its own blocks.

**What lost.** At first such a node also skipped leaders by its own clock. In seed 99 a needed voter whose clock was fast then led every block, so the time followed it and no payment settled.
Tolerating just the last lag held payments for good when each block took ten minutes. Three more rules were rejected on paper. An allowance by the median pace stops payments for good if every third block is slow. Asking for a new low of the lag gives up after a second halt.
Holding payments after a jump, at the usual pace, would keep dates right, but lets clocks stop payments for up to ten hours.

**Cost.** If most clocks were slow and are corrected while blocks commit, payments get early dates for 720 blocks a day of the error. So they do after a halt, if blocks take over 10 s.
A follower whose clock is a minute fast is not ready for nine blocks after its start.

**Limits.** While under a third of the weight is up and upgraded, earlier releases still give their clients early dates, and after nine such blocks the upgraded nodes do too.
`known_limit_one_upgraded_validator_keeps_earlier_releases_from_dating_payments_early` shows that.
What is tolerated is not stored. A node that restarts while a tolerated lag is under 100 days takes it for a halt, until it has seen nine blocks with payments.
If a third of the weight does so, the rest of the lag is made up as after a halt.
A chain that halts anew before it has made up the last halt, over and over, takes no payments meanwhile. They could only get early dates.
These two, and both costs in dates, each have a `known_limit_…` story in `crates/lab/tests/sim/dates.rs`.

**Tests.** Those of `time_lag.rs`, `a_needed_voter_skips_no_leader_by_its_own_fast_clock`, `validators_that_hear_no_clocks_hold_payments_by_their_own` and `a_fast_clock_that_hears_no_other_holds_its_nodes_payments_for_a_few_blocks`.
