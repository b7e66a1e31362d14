# `payment submit` calls an earlier payment `paid_now`

**Found by** a tester of the clients' fixes. A long draft was paid, its block was pruned, and another machine submitted it again. The money moved once.

**Cause,** by reading. An outcome that only the account's hash proves has no height, and `Tally::own` takes it for this run's own. `Submission::note` would correct that, but a search goes past it.

**Open.** No fix has been tried.

**Test,** expected to fail: `known_limit_a_pruned_long_draft_is_not_paid_now_on_another_machine`.
