# A gateway of 0.4.0 rejected the resend of a paid transaction

**Found by** the author of the mark against a reused `TxId`, by reading. It showed with the released 0.4.0 beside a new gateway: the new one paid a transaction with no UETR, and the old one, whose directory differed, answered its resend with `RJCT`.

**Cause.** Release 0.4.0 knows a resend by the exact memo, or else by the receiver in its own directory. The mark had changed the memo.

**Fix.** Up to protocol version 5, which is the last that 0.4.0 follows, a payment has that release's memo again. The mark [begins with version 6](../claims-of-transactions.md#a-claim-is-only-a-lock).

**Test.** `a_payment_has_the_memo_by_which_release_0_4_knows_its_resend`.
