# A stopped `pay` called rows `not_sent` that could still commit

**Found by** a tester of banks' tools, by reading. A run that its forecast stopped wrote `not_sent` over an earlier run's `unknown`.

**Cause.** The word described only the present run.

**Fix.** A row with no outcome is `unknown` if the wallet has signed its reference before.

**Cost.** It stays so after that signature has expired, until a run pays it.

**Left.** `payment submit` and other copies of a wallet have no such record, so their `not_sent` speaks only of their own run.

**Test.** `a_stopped_run_leaves_in_doubt_what_an_earlier_one_has_sent`.

**Expected to fail:** `known_limit_a_stopped_run_leaves_in_doubt_what_another_copy_has_sent`. No fix exists for a copy: nothing on the chain shows an order that is still on its way.
`payment submit` could go by its machine's notes. That was not tried, and has no test.
