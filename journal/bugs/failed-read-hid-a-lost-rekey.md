# One failed read made an overtaken rekey report success

**Found by** a tester of a treasury's tools. Two copies of a wallet rekeyed in one block, and a proxy answered one read of the account with 502. Both exited with 0, and one could not pay.

**Cause.** [The check](two-rekeys-in-one-block.md) took any error for "not overtaken". Python did so for a lasting refusal.

**Fix.** Both clients ask for 10 s, until a node proves the account at the rekey's height or later. Otherwise they fail with a timeout, which says that the rekey has settled and that every copy must be kept.

**Cost.** A sound rekey just before a halt or an outage fails in that way too.

**Tests.** `a_failed_read_does_not_hide_that_a_rekey_was_overtaken` and `test_an_overtaken_rekey_reports_no_success_unchecked`.
