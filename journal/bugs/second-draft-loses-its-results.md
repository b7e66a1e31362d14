# A repeat of a second draft loses its results

**Found by** a tester of files of payments. One file was drafted twice, and both drafts were submitted. The second's results said `settled`, with the first's ids.
After pruning, a repeat from a new machine wrote `unknown` over them. No money moved again.

**Cause.** [Outcomes are kept](results-lost-their-outcomes.md) only under the draft's own ids.

**Open.** No fix was tried. Old rows could be matched by sender, reference, receiver and amount. But a file of results names no network, so a rehearsal's `settled` could then pass for that of an unpaid row, which is worse.

**Expected to fail:** `known_limit_a_repeat_keeps_the_pruned_results_of_rows_that_another_order_paid`.

**Later.** [Reports now say only what is proved](../reporting-payments.md), which ended the known limit of their fields.
