# A wallet that held all its orders could not pay through the other client

**Found by** a tester of clients.

**How it showed.** The command line paid once, the node pruned that block, and Python then stopped with `pruned`. The reverse did the same.

**Cause.** Each client kept a record of its own in the wallet, and neither read the other's.

**Fix.** Python reads and writes `sent/`, in the command line's format and under its locks. A `sent.sqlite` has no outcomes, which that format needs, so it cannot be converted. Each is a whole record from height 0, so Python
uses whichever has been read further. Once that is `sent/`, it stays there.

Copying only receipts between the two was the smaller change. But `sent/recent` would then have grown without bound in a wallet that only Python uses.

**Test.** `test_both_clients_pay_in_turn_from_one_record_on_a_pruning_node`.

**Cost.** `sent/` does not count entries, so a new process fetches one more certificate for its first payment if the account has over 256.

**Left.** The command line cannot read a `sent.sqlite`. If only that file has some pruned orders, the wallet pays only through Python.

Three ways to move that file into `sent/` were thought through, and none was built.

- **Fetch the outcomes.** That works only while nodes have the orders, and then the command line needs no help.
- **Guess them against a proved hash.** Before version 4 that hash covers amounts and others' payments, which the file lacks. From version 4 it covers the order within a block, which the file's buckets have lost.
- **Mark them as unknown.** Earlier command lines read `sent/` too. They would rebuild a record with an unknown byte, and would call a rejected row settled if the mark were in the height.
  It would be safe in `sent/GENESIS_HASH/`, which they do not read. That takes a move of a live record, and a third outcome in both clients. Python would still have to run once.

**A failed attempt.** The command line was made to read that file when a search ended in `pruned`, without writing it. A tester of wallets showed that it then threw away what it had read above the file's end.
Once nodes pruned that, both clients stopped for good, where before the command line stopped at once and Python could go on. So it was undone. A fix must keep those orders in `sent/`.
