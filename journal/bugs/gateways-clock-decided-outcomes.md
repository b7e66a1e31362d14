# A gateway's wrong clock rejected transfers, or paid them early or late

**Found by** a tester of clocks.

**How it showed.** At 8 s slow, each transfer got a final `AB05`. At an hour fast, one settled after 45 s, one was paid before its `FrTm`, and one got `TM01` in time. The gateway stayed ready.

**Cause.** Deadlines and dates came from the machine's clock, and the chain judges by its blocks' times.

**Fix.** The gateway has [one present](../one-present.md), tied to the chain's. If the two are far apart, it sends nothing new and is not ready. Nodes and gateways give their offset as a metric, with an alert.

**What a second tester found.** My first form dated a block from when the clock was next asked, up to 3 s after its verification, so a slow gateway still cut that from a deadline. It now watches the heights.
It also checked the clock later than it read it, so a request that waited while a fast clock was put right was paid early. Both now happen together, at the arrival. Only a timed script shows the first, so it has no test.

**Cost.** While the chain's own time is over 30 s ahead, gateways take no ISO 20022 payment. A clock that is under 3 s and a block fast still gives a transfer that much longer.

**Tests.** `a_slow_gateway_counts_a_deadline_from_the_chains_time`, `a_request_is_judged_by_the_clock_that_was_checked` and `a_gateway_that_is_far_off_sends_nothing_and_is_not_ready_but_answers_a_resend`.
