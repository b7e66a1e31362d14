# A node denied a payment that had a receipt

**Found by** a tester of the fixes for answers, and a tester who checked a record of clients' requests. A validator that lagged by a window answered `conflict` for a settled payment.
And with no fault, the bytes of a second attempt got the first one's receipt while the reference was held, but `expired` afterwards. A client that then signed anew paid twice.

**Cause.** A receipt can be in a block that the ledger has yet to see, or has forgotten. Four paths gave denials, and each ruled out only a part of that. A new block answered every payment under its references
with [no barrier](lagging-node-refuses-a-resend.md). The search for an expired transfer went by its id, which differs between attempts. Reading them showed two more cases: a paid payment got `conflict`
once its reference had been used again, and a lagging node answered with an earlier attempt's rejection.

**Fix.** A block answers a payment at once only if it lists that very order, or has settled that payment. Every other verdict of the ledger is a denial, and passes `Waiting::may_deny`. That waits for the barrier.
Then, if the ledger may have forgotten an outcome, the node searches for any attempt at the payment, from the order's first valid height to the tip. Admission no longer expires a transfer by itself.

**What lost.** The newest use of the reference is not enough, since it may be another payment's. Nor is a search up to the last valid height, since a payment is signed anew after that.

**Cost.** `expired`, and the conflict of a race's loser, take a round trip to a quorum, and are `stalled` in a halt. An expired transfer takes three look-ups in place of one.
A node that prunes may answer `pruned` where it answered `conflict`, above all to a long order.

**Tests.** `every_attempt_at_a_payment_gets_its_receipt_after_the_hold_and_after_a_reuse` and `a_node_that_lags_answers_with_no_earlier_use_of_the_reference_that_it_comes_past`.
