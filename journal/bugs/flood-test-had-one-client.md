# A flood got another client's transfer handed back, and its test had one client

**Found by** tracing a test that failed now and then on a busy machine.

**How it showed.** `a_flood_of_openings_shuts_out_no_other_client` saw waits of 11 to 17 blocks, nearly all of it spent on answers of `busy`.

**Cause.** The test built a client with another address, but the harness sent each request through its own. So the payer shared the flood's share, and won a place by luck. The test had been given retries for that.

With a real second address the waits fell to 1 to 4 blocks, and about every second run showed a fault that the test had hidden. A full block drops transfers, and all are offered again three blocks later, which fills that block too.
The payer's came last each time. Two blocks later its node took itself for unheard, and answered `undecided`.

**Fix.** The client that holds least is offered again first, and a full block starts every offer's wait anew. The test now uses the second address, and allows no `busy`.

**Test.** Those of `floods.rs`, and `what_full_blocks_drop_is_not_handed_back_and_a_light_client_is_offered_again_first`.

**Cost.** While every fifth block is full, a node that nobody hears keeps its transfers for the whole 30 s.

**Wrong guesses.** That the machine's load made the lanes lag, and that the payer's openings were dropped five times over.
