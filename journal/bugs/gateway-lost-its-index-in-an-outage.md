# A gateway that was stopped in an outage lost references that it had read

**Found by** a tester who stopped the node first. Once that had pruned, the gateway refused every payment.

**Cause.** The index was stored only after a reading that worked, so the last ten seconds stayed in memory through an outage of any length.

**Fix.** It is also stored after a failed reading, and at a stop before the last reading begins.

**Test.** `a_gateway_that_is_stopped_in_an_outage_keeps_the_references_that_it_has_read`.
