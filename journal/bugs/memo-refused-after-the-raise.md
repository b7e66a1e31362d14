# A gateway refused a memo just after the raise to version 5

**Found by** rule 77 of the fault check, in a run that killed nodes at the activation.

**How it showed.** Two payments with a memo got `400 malformed`, with the message that version 5 was not in force. It had been for two blocks. Nothing was sent, but a caller takes a 400 for final.

**Cause.** The teller judged the version by the last block that it had verified, and it had fallen behind. The route for ISO 20022 did the same.

**Fix.** Both ask for the newest block before they refuse for the version. Other payments cost no more requests. Python's client already reads the account anew before version 5.

**Test.** `a_teller_that_has_not_heard_of_the_raise_still_pays_with_a_memo`.
