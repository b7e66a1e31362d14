# Python paid a drawn reference twice from a dated account

**Found by** a tester who kept the result of `new_reference`, and retried with it and a new `created` after a window.

**Cause.** The check of dated references was skipped for every drawn reference, however old.

**Fix.** It is skipped only while the account has had no entry since the drawing, or for a quarter of a window, in which the chain refuses the reference.

**Test.** `test_a_paid_reference_is_neither_too_old_nor_paid_again_because_it_was_drawn`.
