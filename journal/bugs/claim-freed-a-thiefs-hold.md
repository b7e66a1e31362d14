# The recovery from a theft paid the thief's open hold

**Found by** a reader of the specification, and shown by a tester of the known issues.

**Cause.** A claim ends the lock, which is all that keeps a locked account's holds from being accepted. No command looked at the held money.

**Fix.** `account claim`, a drafted claim and Python refuse while a locked account has open holds. A locked account makes no new holds, so the check cannot be outrun.
`account unlock` has no such check, since the old keys can then pay anyway.

My first form let the claim through once the debits were stopped. A second tester then reinstated the bank, as it needs in order to pay, and the accomplice took all.
A guard on the reinstatement cannot tell a thief's holds from those of any suspended account, and would have refused ordinary work.

**Cost.** The recovery waits for the holds, for up to 85 hours, also if they are the bank's own. A hold of one cent would so keep a bank out for days. So `account claim --with-open-holds` goes on if the debits are stopped,
and leaves it to the issuer to reinstate them with care. A drafted claim and Python have no such way. A program that signs its own claim gets no check, since that would take a new protocol version.

**Test.** `test_a_claim_waits_while_it_would_set_a_thiefs_hold_free`.
