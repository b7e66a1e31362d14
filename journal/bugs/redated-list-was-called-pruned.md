# An atomic list with a redated member was called pruned

**Found by** a tester who checked recorded answers. The gateway gave 503 `pruned` for ever, though no node pruned.

**Cause.** The teller took every member that it may not send for one whose outcome is hidden.

**Fix.** A member that is refused for its reference keeps that cause, so the list gets 409 `reused`.

**Test.** `an_atomic_list_with_a_redated_member_is_refused_as_reused`.
