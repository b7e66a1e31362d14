# Wrong words about a draft that was paid in a pruned block

**Found by** testers of the clients' fixes, on a machine that had not submitted the draft.

| How it showed | Cause | Fix |
|---|---|---|
| `payment submit` called a long draft `paid_now` | The first search stopped at `pruned`. The run then noted its order, and a later search guessed the outcome from that note, with no height | After a first search that was not whole, an outcome is the run's own only at a proved height above its start |
| A short draft timed out with "Run the same command again", each time | It was sent for its receipt, which no node had | An expired order whose receipt is pruned ends the run with `pruned` |
| `payment sign` said "draft the same references anew". The same command would draw another reference, and pay twice | That one refusal did not name the reference | It does. `payment submit` no longer advises a new draft while the old one is in doubt |

By reading, Python has none of these. Each of its results has a receipt with a proved height, and its `undecided` advises no new draft.

**Tests.** `a_pruned_long_draft_is_not_paid_now_on_another_machine`, `a_short_draft_whose_blocks_are_pruned_is_not_sent_without_end` and `a_signer_names_the_drawn_reference_of_a_draft_that_may_be_paid_and_pruned`.
