# A list with a pruned receipt hid its unpaid rows

**Found by** a tester of payers. `pay_many` raised the same `pruned` whether all rows were settled, or some were rejected or in conflict.

**Cause.** It raised the node's refusal, and dropped its results.

**Fix.** It raises `ReceiptsPruned`, which has each result and the places of the unpaid rows. Its message counts those.

**Cost.** None. It is a `NodeError` with the same code.

**Test.** `test_a_list_is_finished_though_the_receipt_of_a_paid_row_is_pruned`.
