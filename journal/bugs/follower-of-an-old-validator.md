# A follower of an earlier release's validator denied a payment

**Found by** a tester of the core. A follower and its one peer, a validator of 194854a, were cut off together. For 3 s the follower gave balances that were six blocks old, and 404 for payments with receipts.

**Cause.** Such a peer cannot answer [the barrier](../read-barrier.md), so its last claimed height stood in. For a follower that one claim passed for a whole quorum's confirmation.

**Fix.** Such peers count only toward a quorum, and only once the node has a block that both lacked at the question. That covers the block that they were deciding.

**Test.** `a_follower_of_an_earlier_release_gives_no_state_once_its_peer_is_cut_off`, against the real release 0.2, and `peers_that_cannot_answer_confirm_a_followers_read_only_as_a_quorum`.

**Cost.** During a rolling upgrade, a read that needs old validators waits for the next block. A follower that is upgraded before its peers gives no present state.

**What failed.** At first one such peer still sufficed, once it had brought a further block. A tester of that fix had the peer hear the others 1.5 s late, and the follower denied nine of ten payments.
