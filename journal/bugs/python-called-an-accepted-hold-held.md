# Python called an accepted hold held, and signed for holders that did not fit

**Found by** a reader of the Python client.

**Cause.** A repeat of `hold` looked for the hold's end, but used it only if it was a decline or an expiry. And the size of a joint account was always held against the limit of protocol version 5, so under version 4 an opening was signed, rejected, and its reference used up.

**Fix.** A repeat returns the acceptance's receipt. `check_size` has no default version, and whatever signs or drafts gives the network's.

**Tests.** `test_a_hold_ends_once_and_only_its_acceptance_verifies_as_paid` and `test_holders_that_fit_only_under_version_5_are_refused_before_signing`.
