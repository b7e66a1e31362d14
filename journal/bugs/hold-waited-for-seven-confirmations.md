# Behind a slow link, a hold waited for seven confirmations

**Found by** a tester whose gateway named only a follower with a link that was 0.8 s late. A payment took 2 s, and a hold 20 to 31 s or a 503.

**Cause.** At that follower, each read of the present waits 3 to 4 s for its peers, and three of fourteen failed. A hold's answer took seven of those in a row. The client learnt the present height by asking for an account that does not exist, and a node confirms a 404 up to three times. It did so twice, and then read the hold with one more.

My first guess was [the check for a repeat](repeat-called-a-declined-hold-held.md) itself, which a new hold should not need. But a block's time could replace that check only if the gateway's clock is right.

**Fix.** The client asks a route that answers 200, and does so once, while the hold is on its way. It then takes any proof of the hold from that height on, which needs no confirmation.

At first any lasting refusal of that route passed as a confirmation, as the 404 for the account had. So a node that was behind, with a proxy that does not pass the route, made a declined hold look held. Now only a success counts.

**Tests.** `a_new_hold_waits_for_one_confirmation_of_the_present_however_slow_that_is` and `a_node_that_is_behind_does_not_call_an_ended_hold_held`.
