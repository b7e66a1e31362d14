# A signer called a draft checked that repeated a payment

**Found by** a tester of the clients, who edited a paid reference into a dated account's draft. The offline signer said that it is proved to repeat no payment. So did one with nodes, if the reference came from `--again`. An offline signer also passed `AAAADEFF/TX-1` after `AAAADEFFXXX/TX-1` was paid.

**Cause.** The signer took it that the chain refuses every repeat from protocol version 5 on. It does not for another `created`, or another spelling.

**Fix.** With nodes, a dated draft is always searched. Offline, a misspelt text is refused as `unchecked`, and a dated draft is signed with `checked: false`. Python logs that.

**Still open.** An offline signer does sign such a dated repeat. Our submitters refuse it, but a drafter can give the bytes to a node. The chain keeps nothing of a dated reference that a draft could prove, and refusing would leave a dated account with offline keys unable to pay at all.
A list in the signer's wallet would miss all that other holders have signed.

**Cost.** A draft of an earlier release under a misspelt text must be drafted anew.

**Tests.** `no_signer_calls_a_draft_checked_that_may_repeat_a_payment_with_another_time` and `test_an_offline_signer_refuses_a_misspelt_text`. **Expected to fail:** `known_limit_an_offline_signer_refuses_a_dated_reference_that_has_paid_with_another_time`.
