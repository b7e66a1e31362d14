# An old block made a gateway ready in a halt

**Found by** a tester who checked clients' records. A gateway's `/readyz` passed 24 s into a halt. Its log showed "not ready", and three seconds later "ready again".

**Cause.** The gateway skipped its probe, and ended an outage, whenever its verified height had risen. A slow request can verify a block long after it was made.

**Fix.** Only a block of the last six seconds spares the probe. A gateway whose clock is far ahead therefore probes every three seconds.

**Test.** `a_copy_that_verifies_an_old_block_in_a_halt_stays_unready`.

## What remains

A gateway learns of a halt from a probe, which starts every three seconds and may take eight. So it is unready some seconds after its nodes. Failing as soon as its newest block is old would take every copy out of a balancer whenever one silent node slows a probe, so that was not built.

**Expected to fail:** `known_limit_a_gateway_is_unready_six_seconds_into_a_halt`.
