# The second draft of an expired hold was called made

**Found by** a tester of payments. Two drafts of one hold had no reference, and so derived the same. The first was submitted and expired. The second then failed with `duplicate`, which says that the payment was made.

**Cause.** `payment submit` looked only at the first order's outcome, which stays `held`. `transfer` also asks how that hold has ended.

**Fix.** It asks that too. If the hold has ended unpaid, it fails with `conflict` and says to draft again. A new draft derives the next reference.

**Test.** `a_second_draft_of_a_hold_that_has_expired_is_to_be_drafted_anew`.
