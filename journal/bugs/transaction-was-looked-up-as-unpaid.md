# A paid transaction was looked up as unpaid

**Found by** a tester of outside formats. The member `payerfsp1` paid `T1`. The look-up of `payerfsp1/T1` proved it unpaid, and JSON under that reference paid again.

**Cause.** The reference has the member id in capitals, with `XXX` after one in the shape of a BIC. The manual did not say so.

**Fix.** The reference stays, or resends would pay again. A look-up that finds nothing, and a JSON payment, ask the log for the transaction's spelling too. That counts only if its memo is a transaction's, so `inv/7` and `INV/7` remain two payments.
A transaction likewise asks for its message's own spelling.

**Cost.** One read of the log for a reference whose part before a slash would be spelled otherwise. The log proves no absence, and two routes at the same moment can both pay.

**Test.** `a_transaction_is_one_payment_however_its_member_id_is_spelled`.
