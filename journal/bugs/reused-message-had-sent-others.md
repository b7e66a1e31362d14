# A message that got `reused` had sent its other transactions

**Found by** a tester of clients. The answer named the present height as `last_valid`. A look-up after that said `unpaid`, and the transaction then settled.

**Cause.** Each transaction was checked beside the sending of the others, and its refusal hid their doubt.

**Fix.** The gateway checks all before it sends any.

**Cost.** The other transactions must be sent again without the refused one.

**Test.** `a_message_with_a_reused_reference_sends_none_of_its_transactions`.
