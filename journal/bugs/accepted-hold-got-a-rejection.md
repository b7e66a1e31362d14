# A transaction that an accepted hold had paid got RJCT

**Found by** a tester of clients. It held an amount under a UETR, had the hold accepted, and sent the same payment as a pacs.008. That got `RJCT`, on which a bank refunds.

**Cause.** The log keeps `held` as a hold's outcome for ever, and `Instruction::status` took that for a final refusal. A hold under the short spelling of `AGENT/TXID` was not seen at all, so the transaction paid beside it.

**Fix.** The gateway reads the hold's end, as its look-up does. An accepted hold counts as a payment, an open one for the same amount and bank gives 409, and any other gives `AM05`.
The first version gave 409 for every hold. That was safe, but kept a message from its statuses for good.

**Cost.** Such a transaction needs the hold's blocks, and gets 503 `pruned` without them.

**Test.** `a_transaction_under_the_reference_of_a_hold_has_the_status_of_its_end`.
