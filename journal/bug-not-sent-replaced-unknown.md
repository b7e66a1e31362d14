# A stopped `pay` called rows `not_sent` that could still commit

**Found by** a tester of banks' tools, by reading. A run that its forecast stopped wrote `not_sent` over an earlier run's `unknown`.

**Cause.** The word described only the present run.

**Fix.** A row with no outcome is `unknown` if the wallet has signed its reference before.

**Cost.** It stays so after that signature has expired, until a run pays it.

**Left.** `payment submit` and other copies of a wallet have no such record, so their `not_sent` speaks only of their own run.

**Test.** `a_stopped_run_leaves_in_doubt_what_an_earlier_one_has_sent`.
