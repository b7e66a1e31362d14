# A transaction was signed and paid after its RjctTm

**Found by** a tester of clients. The gateway's node was frozen for 8 s while the chain ran. The gateway signed the transaction 2 s after its `RjctTm`, and answered `ACSC`.

**Cause.** The time was checked once, when the message was read. Reads of nodes followed, and the teller then signed, or signed again, with no deadline. Its order lived for most of a window.

**Fix.** The teller takes a deadline with the payment, and signs nothing after it. It also ends the order's life at the last height that can come in time, which it counts from the newest verified block and the block time. The gateway then cancels the reference, and reports whichever outcome the chain gave first.

**Cost.** Payments that share a bulk with such an order expire with it, and are then signed again.

**Test.** `a_transaction_whose_order_is_held_up_past_its_deadline_is_rejected`.

## The gateway itself handed the order in late

In a halt the last height does not come, and the client went on sending an order that no node had taken. It now gives an attempt up at the first deadline in its bulk, and the gateway cancels the reference. The bulk's other payments are signed again.

**Test.** `an_order_that_no_node_has_taken_is_not_sent_after_its_deadline`.

## What remains

A node that has taken the order keeps it. If blocks come late, its last height comes after the deadline. `known_limit_on_version_6_a_deadline_holds_in_a_halt` shows that. [Version 7](../version-7.md) has the last option below.

| Option | Verdict |
|---|---|
| End the order's life early | Done. It counts blocks, so it does not help in a halt |
| Send the cancellation at the deadline, beside the order | Done, and that test still fails. The order is in the validator's pool first, and whoever holds it can still have it committed |
| Answer `RJCT` for an order that settled late | The money has moved, and the bank would refund it |
| A time of expiry in the order | This is the only whole fix. It needs a new encoding of orders in a new protocol version, for every signer and verifier |
