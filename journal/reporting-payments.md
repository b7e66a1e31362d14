# A report says only what is proved

**The problem.** Four reports said more, or less, than the chain proved. No money moved twice, but books that followed them were wrong.

| What was reported | Now |
|---|---|
| A repeated `transfer --reference RENT` printed the first run's JSON, and said "made before" only on standard error. Next month's rent looked paid | `earlier` is in the JSON, and the sentence is in the text |
| Two machines that sent one order both reported `paid_now` | `pay` and `payment submit` have `paid_now` only if it is 0 |
| `not_sent` read as "never paid", though another copy of the wallet could have sent the row | Each row with no outcome has `unpaid_through`, and the text says to keep its reference |
| After pruning, a repeat wrote `unknown` over `settled` if another order had paid the row | The old results are matched by sender, reference, receiver and amount, and not by the order's id |

**Who paid has no proof.** Two submitters send the same bytes, and a block holds them once.

| Option | Verdict |
|---|---|
| Locks, as between runs on one machine | They do not reach another machine |
| The entry node says whether it had seen the order | It is one node's word, and two submitters can use two nodes |
| Call every signed row `earlier` | It is false, and hides a real repeat |
| Leave the claim out | Chosen. It breaks scripts that read `paid_now`, which could book a payment twice |

`pay` first kept `paid_now`, since each run draws one of 76 last valid heights. But two machines draw the same once in 76 times, by calculation.
A random field in the order would end that. It would also have to enter the log, or no client could tell a repeat from a conflict, and the figure would still miss what a killed run has paid.

**`not_sent` keeps its name,** which scripts test for, and speaks only of this run. The height beside it carries the proof. A note of signed rows in the wallet once made some rows `unknown`, but it knew nothing of other copies, so it only made the word look like more.

Tests: `a_repeated_transfer_says_that_it_had_its_outcome_earlier`, `of_two_machines_that_submit_one_draft_neither_claims_the_payment`,
`a_stopped_run_calls_what_another_copy_has_sent_unpaid_only_up_to_a_height`, `a_repeat_keeps_the_pruned_results_of_rows_that_another_order_paid`.
