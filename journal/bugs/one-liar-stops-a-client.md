# One liar among four nodes stopped every command

A tester of wallets had a node claim a far height and an unknown committee, and then send its handovers at 32 KiB a second. Every command timed out while the chain ran.

Fetching handovers held a lock that kept all other reads from trying another node, so that a thin link would not carry them twice. The lock was taken on one node's word, and for as long as any bytes came.

Others now wait only while a download gets on: 5 s for its next page, which must verify. A second download beside it gets 15 s, and a third 45 s, so a thin link carries few copies.
A node that has once let that time pass is not waited for again.

A second tester found that `account follow` ended in an outage if one named node was of another network. Of several nodes' errors only the gravest was kept, and a wrong answer is not retried.
Both are now kept, so the wrong answer is still named and the read is tried again.

Tests: `a_node_that_sends_handovers_without_end_holds_up_no_command`, `a_wrong_answer_is_named_and_hides_no_failure_that_may_pass`.

Cost: such a liar delays a command's first read of the current state by about 7 s, and each later one by 4 s, so `payment sign` still missed a `--timeout` of 15 s beside one. Where a page takes over 5 s, it is fetched from two or three nodes at once.
