# A node that lagged refused the resend of a settled payment

**Found by** a tester of the fixes for answers. Just after a cut, a follower answered `unknown_sender` for a payment that had a receipt. In a stall, a look-up by reference also gave a settled payment as the newest, though the reference may have been used again since.

**Cause.** Refusals that rest on the state did not pass [the barrier](../read-barrier.md). Nor did that look-up, on purpose: a receipt is final. But the route promises the newest one.

**Fix.** Admission holds back every refusal but `expired`, which no later state can undo. It passes the barrier, and judges the transfer again. A resend that comes meanwhile gets a barrier of its own.
A control message that the ledger would drop or refuse passes it too. The look-up always does, unless it has `stale=true`.

**Tests.** `a_node_that_has_just_lost_its_peers_refuses_nothing_that_a_later_state_may_have_taken`, `a_confirmation_serves_no_resend_that_came_after_it_was_asked_for`, and `in_a_plain_halt_only_final_and_stale_answers_are_given`.

**Cost.** A refusal takes a round trip to a quorum, and a forged transfer is verified twice. In a halt, a bad transfer gets `stalled` in place of its cause.

**Missed at first.** A tester of this fix got `conflict` for a settled payment, from a node on which an earlier hold on its reference had not yet ended. A conflict with an earlier block now counts as a refusal:
`a_conflict_with_an_earlier_block_waits_for_the_present_state_too`.

**What lost.** Tying the confirmation to one verdict. Each block with an order of the sender voids the verdict on a long order, so a busy account's might never have been confirmed.
Sparing the second check where no block has come between would have saved work only for transfers that fail.
