# Two gateways both say `earlier: false` for one payment

**Found by** a tester of known issues, who sent each payment to two copies at once. The payment is made once.

**Cause.** A copy calls an order its own if it has sent one with that id. Copies differ only by the last height that they give an order, of which there are 76 by default. Two that have drawn the same one sign the same order.

**Fix.** The gateway no longer says it. Nothing on the chain tells those two requests apart, so no gateway can know which was first.

| Option | Verdict |
|---|---|
| A nonce in the memo | The memo is the caller's, and a repeat with another one is a conflict |
| A nonce in the order | It takes a new encoding for every signer and verifier. A caller could still not count answers, since the one `false` can be lost on its way |
| Ask the node whether the order was new to it | Two nodes can each get it first |
| Leave the field out unless it is true | Declined in 0.4.1, since programs that read it would break. Chosen in 0.5.0: those programs booked twice |

**Test.** `copies_leave_earlier_out_unless_it_is_true`.
