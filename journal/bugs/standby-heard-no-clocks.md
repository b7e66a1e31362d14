# A standby that took over heard no clocks

**Found by** the trace of seed 99. For up to 30 s after a takeover, the node had no [common time](wrong-dates.md), and so went by its own clock.

**Cause.** Validators told their clocks to each new peer. A standby is none while its validator's other link is still open.

**Fix.** They also answer `Feed::Start`, which every process sends on each new link. That costs one small message a link.

**Test.** `a_standby_that_takes_over_is_told_the_clocks_at_once`.
