# A payment that was paid under another spelling was called withdrawn

**Found by** a tester of the clients. Python's `cancel` of `AAAADEFF/TX-1` gave `CANCELLED` though `AAAADEFFXXX/TX-1` had settled, and look-ups of that text then said `rejected`. The drafted cancellations of both clients did the same.

**Cause.** A cancellation had only its own reference. Look-ups let any outcome under that hide those under other spellings.

**Fix.** `cancel` first looks under [all names](../the-names-of-a-payment.md). It then cancels the given spelling, which an old draft has. If the payment is unpaid and misspelt, it also cancels the right spelling, which new payments have.
A drafted cancellation is always sent, since its draft could else still settle, and its result then heeds the other names. An outcome that has taken effect outranks every rejection.

Giving the cancelling order itself all names would be wrong: an earlier cancellation under one spelling would then pass for that of another, whose draft stays live.

Our first fix sent nothing if that search found a payment or met pruned blocks. A second tester had the old draft settle afterwards, so the payment was made twice.
The search now decides only what `cancel` reports. It still comes first, since a dated cancellation would hide a payment with another `created` from it.

**Cost.** A search before each `cancel` of a text, and after each drafted cancellation of a text that has other spellings.

**Tests.** `test_every_route_sees_the_same_names`, `test_a_misspelt_text_withdraws_its_old_draft_and_its_right_spelling`, `test_an_old_draft_is_withdrawn_though_its_right_spelling_is_paid`, `test_a_dated_draft_is_withdrawn_though_its_other_names_are_pruned` and `every_route_of_a_lasting_account_sees_the_same_names`.
