# A paid reference was called too old

**Found by** a tester who checked recorded answers. A retry whose `created` was cut to whole seconds got `too_old`, which advises a new payment, from the gateway and both clients.

**Cause.** The floor was checked before the index of references, which then looked only at the payments that were still open.

**Fix.** `too_old` takes a look at the index too, after that has caught up. A reference that has paid under another time gets `reused`.

**Cost.** If the index has a hole, such a payment gets `pruned`.

**Tests.** `a_paid_reference_with_an_earlier_time_is_never_called_too_old`, `test_a_paid_reference_is_neither_too_old_nor_paid_again_because_it_was_drawn`.
