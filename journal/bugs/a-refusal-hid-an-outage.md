# One node's refusal ended `account follow` in an outage

**Found by** a rerun of an earlier tester's script. One of two named nodes was of another network, and the other was restarted. The command ended with that network's "no block N".

**Cause.** When several nodes failed a read, only a wrong answer was kept together with "unreachable". A refusal such as `not_found` outranked it, and so passed for final.

**Fix.** Every node's word is kept together with a failure that may pass. The error has the refusal's code, and counts as transient. And once `follow` has caught up, in either client, nothing that rests on nodes' word ends it.

Dropping the refusal's code was the first idea. But then no account could be called unknown while one named node is down.

**Tests.** `a_refusal_keeps_its_code_and_hides_no_node_that_is_down`, `a_follower_that_starts_in_an_outage_waits_whatever_another_node_says`, and `no_refusal_ends_a_running_follower` in Rust and in Python.

**Cost.** While a named node is busy or catching up, "not found" takes up to 10 s. A follower whose password is withdrawn warns and goes on trying.
