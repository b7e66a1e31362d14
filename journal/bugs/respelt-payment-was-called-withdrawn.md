# A payment that was paid under another spelling was called withdrawn

**Found by** a tester of the clients. Python's `cancel` of `AAAADEFF/TX-1` gave `CANCELLED` though `AAAADEFFXXX/TX-1` had settled, and look-ups of that text then said `rejected`. The drafted cancellations of both clients did the same.

**Cause.** A cancellation had only its own reference. Look-ups let any outcome under that hide those under other spellings.

**Fix.** `cancel` first looks under [all names](../the-names-of-a-payment.md). For a misspelt text it then cancels the right spelling, which new payments have, and the given one, which an old draft has.
A drafted cancellation is always sent, since its draft could else still settle, and its result then heeds the other names. An outcome that has taken effect outranks every rejection.

Giving the cancelling order itself all names would be wrong: an earlier cancellation under one spelling would then pass for that of another, whose draft stays live.

**Cost.** A search before each `cancel` of a text, and after each drafted cancellation of a text that has other spellings.

**Tests.** `test_every_route_sees_the_same_names`, `test_a_misspelt_text_withdraws_its_old_draft_and_its_right_spelling` and `every_route_of_a_lasting_account_sees_the_same_names`.
