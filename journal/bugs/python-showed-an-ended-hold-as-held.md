# Python showed an ended hold as held

A tester of clients found that `look_up` and a repeated `submit_draft` returned the reserving receipt of a hold that had been accepted or declined. Only `hold` asked how it had ended.

Both now return the receipt of the end. The test is `test_a_look_up_and_a_repeated_draft_give_the_end_of_a_hold`.

Each hold in an answer costs a read of its state, and an ended one needs nodes that have its blocks. [A later fix](look-up-called-a-pruned-hold-held.md) does the same for a hold whose own block is pruned.
