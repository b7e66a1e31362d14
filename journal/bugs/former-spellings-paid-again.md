# Three more ways to repeat what release 0.1 had paid

**Found by** a tester of payers.

| How it showed | Cause | Fix |
|---|---|---|
| One node's old state made Python's `pay` repeat a payment | An old height is safe to sign at only because the chain holds the order's own reference. It holds no former spelling. Columns were also searched only at the first state | While orders of 0.1 can be live, Python signs at the newest state and searches columns at each. Neither client then uses `last-payment`, which rests on one node's word |
| `payment submit` sent a row that had been paid from a column since it was signed | It left columns to the signer | It searches them. If older orders are pruned, both clients search those since the draft |
| A column that ended its line was paid again | Columns were not joined with line ends | Each width is tried with each line end. So are a lone carriage return, one tab, and one space on each side |

**Cost.** On a network that began before version 3, a row takes about 1,000 hashes in place of 260. That was not timed. Until a window into version 3, a payment fetches one more certificate.

**Test.** `test_one_nodes_old_state_hides_no_former_spelling`, `test_columns_are_searched_again_after_an_attempt_has_expired`, `a_signed_row_is_not_sent_once_release_0_1_has_paid_it_from_a_column`, and in both clients `…_with_the_end_of_its_line`.
For `last-payment` and for pruned orders: `while_release_0_1_can_pay_no_node_hides_a_payment_under_a_former_spelling` and `a_signed_row_is_searched_in_columns_though_orders_before_its_draft_are_pruned`.
