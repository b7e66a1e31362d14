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
