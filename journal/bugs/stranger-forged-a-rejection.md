# A stranger could show a rejection of someone else's payment

**Found by** a tester of the ledger. The stranger accepted a made-up hold, and the receipt of that rejection passed `receipt verify` with the victim's sender, reference, receiver and amount.

**Cause.** The receipt of a hold's end took the hold's names whatever the outcome, though the chain need not have checked them for a rejection.

**Fix.** A rejected end has only its own sender and reference, and matches no `--to` or `--amount`.

**Test.** `the_rejected_end_of_a_made_up_hold_does_not_pass_for_anothers_payment`.
