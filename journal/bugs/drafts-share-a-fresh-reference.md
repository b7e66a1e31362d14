# Two drafts with no reference were one payment

A tester of [the new checks](../one-search-before-signing.md) drafted two equal instalments with no `--reference`. The second was reported as settled earlier, and paid nothing.
Their reference came from `after` alone, which both shared.

It now starts with four random bytes, which its hash covers too. The second draft is then void, as any draft is once another order has come first.

Test: `two_drafts_with_drawn_references_are_two_payments_and_one_voids_the_other`. Twelve bytes of the hash are left to bind the reference to `after`.

Python's `draft_move` had the same fault, and has the same fix: `test_two_moves_are_two_payments_that_either_client_signs`.
Its `Draft.sign` also noted references before it had signed, so a token that failed used them up. It now signs first.
