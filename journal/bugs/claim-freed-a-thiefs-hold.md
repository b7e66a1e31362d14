# The recovery from a theft paid the thief's open hold

**Found by** a reader of the specification, and shown by a tester of the known issues.

**Cause.** A claim ends the lock, which is all that keeps a locked account's holds from being accepted. No command looked at the held money.

**Fix.** `account claim`, a drafted claim and Python refuse while a locked account has open holds and its debits are not stopped. A locked account makes no new holds, so the check cannot be outrun.
`account unlock` has no such check, since the old keys can then pay anyway.

**Cost.** The recovery takes one more order of the issuer, also if the holds are the bank's own. A program that signs its own claim gets no check, since that would take a new protocol version.

**Test.** `test_a_claim_waits_while_it_would_set_a_thiefs_hold_free`.
