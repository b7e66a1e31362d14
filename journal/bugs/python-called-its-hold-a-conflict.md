# Python called a hold that was made a conflict

**Found by** a tester of the clients, with two drafts of one hold for other `seconds`. `submit_draft` gave `Conflict` for the second, though the money was held.

**Cause.** Only `hold` knew that a repeat may have another count of blocks.

**Fix.** `Order.does` knows it, so every route does. The new test also showed that `draft_hold` read a closed network before it spoke for its wallet, and that is mended.

**Cost.** None.

**Test.** `test_a_drafted_hold_with_another_count_of_blocks_is_the_same_hold`.
