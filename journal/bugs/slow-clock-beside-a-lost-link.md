# One slow clock beside a lost link stalled blocks and misdated payments

**Found by** a tester who turned the known limits into scripts. One of four validators was down, one had a clock that was an hour slow, and its link to a third had failed.
Blocks came to take 17 to 35 s. After a day's halt, a new payment was dated a day early.

**Cause.** The slow validator heard one right clock, which is too few for a common time, and too few to make it doubt its own. So it refused every block with the true time.
It was needed, so each height lost its fast rounds, the timeouts grew, and a slow round's leader kept the parent's time and put payments under it.

**Fix.** There are three parts.

- A voter refuses a date outright only if a quorum's clocks agree with its own. Otherwise it is in doubt, and prepares the block once a third of the weight has, since that third holds a right clock that has made the test.
- The voter may have no link to that third. So a leader whose round stands still passes those prepares to the peers whose clocks differ from its own. It uses the message of relays, which earlier releases drop unread.
- A leader that keeps the parent's time names no payments, if a quorum's clocks show it that this time is over 20 s old.

| Option | Why not |
|---|---|
| Keep the parent's time after any failed slow round | It shortens the stall, and misdates more payments |
| Voters refuse payments under an old time in every round | It can halt the chain. Leaders of earlier releases name payments there, and expiries count as payments, which no leader can leave out |

**What failed.** The leader first passed the prepares once. In seed 37000155 the voter had yet to enter that round, dropped them, and the height took 26 s. The leader now passes them up to five times, with waits that double.
`a_voter_in_doubt_that_misses_the_first_prepares_of_its_leader_gets_them_again` failed before.

**Cost.** A voter that hears few clocks gives a wrong leader a short wait, where it skipped at once. Payments miss a block that keeps an old time. They would wait for as long as every height took more than seven rounds beside a slow clock.

**Tests.** `a_needed_voter_with_a_slow_clock_and_a_lost_link_costs_no_slow_round` and `an_honest_leader_puts_no_payment_under_a_time_that_it_knows_to_be_old` failed before.

**Still open.** If the six fast rounds after a halt fail for another reason, a leader that is faulty, or whose slow clock hears no other, can still name payments under the parent's time. Only the second option above would stop it.
`known_limit_a_late_rounds_leader_with_a_slow_clock_dates_no_payment_before_a_halt` shows that.
