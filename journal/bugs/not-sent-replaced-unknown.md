# A stopped `pay` called rows `not_sent` that could still commit

**Found by** a tester of banks' tools, by reading. A run that its forecast stopped wrote `not_sent` over an earlier run's `unknown`.

**Cause.** The word described only the present run.

**Fix.** A row with no outcome is `unknown` if the wallet has signed its reference before.

**Cost.** It stays so after that signature has expired, until a run pays it.

A tester of a treasury's tools then showed the same with a repeat of `payment submit`, whose row went on to settle. Anyone who has a signed file can send it, so all its open rows are now `unknown`, even in a first run.

**Left.** Other copies of a wallet have no such record, so their `not_sent` speaks only of their own run.

**Tests.** `a_stopped_run_leaves_in_doubt_what_an_earlier_one_has_sent` and `signed_rows_are_in_doubt_when_a_submission_stops`.

**Expected to fail:** `known_limit_a_stopped_run_leaves_in_doubt_what_another_copy_has_sent`. No fix exists for a copy: nothing on the chain shows an order that is still on its way.

**Later.** [Reports now say only what is proved](../reporting-payments.md), which ended the known limit of their fields.
