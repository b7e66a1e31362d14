# A command gave up on a catch-up that was about to end

**Found by** a tester of [the fix for held payments](time-stopped-payments.md). `transfer` ended with `catching_up` after 10 s, though its timeout was 120 s. So the first payment after a launch two weeks late failed.

**Cause.** The Rust client retried a read for 10 s, whatever progress it saw.

**Fix.** It goes on while the age of the newest proved block shrinks fast enough to be gone within 100 s. No node can fake that.

**What lost.** On paper, waiting out the timeout: a catch-up of hours would then end each command with `timeout`, which names no cause.

**Tests.** `only_a_catch_up_that_will_soon_end_is_waited_for`, and `a_payer_is_told_that_the_time_is_catching_up` for a long one.
