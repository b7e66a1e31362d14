# An old block made a gateway ready in a halt

**Found by** a tester who checked clients' records. A gateway's `/readyz` passed 24 s into a halt. Its log showed "not ready", and three seconds later "ready again".

**Cause.** The gateway skipped its probe, and ended an outage, whenever its verified height had risen. A slow request can verify a block long after it was made.

**Fix.** Only a block of the last six seconds spares the probe. A gateway whose clock is far ahead therefore probes every three seconds.

**Test.** `a_copy_that_verifies_an_old_block_in_a_halt_stays_unready`.

## What remains

A gateway learns of a halt from a probe, which starts every three seconds and may take eight. So it is unready some seconds after its nodes. Failing as soon as its newest block is old would take every copy out of a balancer whenever one silent node slows a probe, so that was not built.

**Expected to fail:** `known_limit_a_gateway_is_unready_six_seconds_into_a_halt`.

A tester of payments then showed that a slow clock adds to that time: 22 s if it is 15 s slow, and over 40 s if it is a minute slow. Release 0.4.0 does the same. The likely cause is that the probe judges the last block's age by the gateway's own clock. No fix was tried.

[The slow clock's part is now fixed](block-from-the-future-counted-as-recent.md), as `a_gateway_with_a_slow_clock_is_unready_in_a_halt` shows.
