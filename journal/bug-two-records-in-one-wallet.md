# A wallet that held all its orders could not pay through the other client

**Found by** a tester of clients.

**How it showed.** The command line paid once, the node pruned that block, and Python then stopped with `pruned`. The reverse did the same.

**Cause.** Each client kept a record of its own in the wallet, and neither read the other's.

**Fix.** Python reads and writes `sent/`, in the command line's format and under its locks. A `sent.sqlite` has no outcomes, which that format needs, so it cannot be converted. Each is a whole record from height 0, so Python
uses whichever has been read further. Once that is `sent/`, it stays there.

Copying only receipts between the two was the smaller change. But `sent/recent` would then have grown without bound in a wallet that only Python uses.

**Test.** `test_both_clients_pay_in_turn_from_one_record_on_a_pruning_node`.

**Cost.** `sent/` does not count entries, so a new process fetches one more certificate for its first payment if the account has over 256.

## The command line and `sent.sqlite`

If a search ends in `pruned`, the command line reads that file, and goes on from its hash with the receipts in it and in `sent/recent`. It never writes the file, and `sent/` gets no new format.
A reference that is not in the file needs no outcome. For one that is, it fetches the receipt, and stops with `pruned` if that is gone, as Python does.

`sqlite.rs` walks the one table itself, which spares the client a C library. It takes no lock. Every bucket is under the summary's checksums, so a torn or damaged file counts as none.

**Tests.** `test_the_command_line_pays_on_from_an_earlier_python_clients_record`, and `damage_hides_no_order_of_a_file_that_a_release_wrote`.

**Cost.** Each such search first fails at the nodes, and then reads the whole file. Only Python moves that record on. So after 65,536 payments by the command line, Python must pay once.
It must also if a killed payment has been pruned, and before nodes prune another copy's order.

Three ways to move that file into `sent/` were thought through, and none was built.

- **Fetch the outcomes.** That works only while nodes have the orders, and then the command line needs no help.
- **Guess them against a proved hash.** Before version 4 that hash covers amounts and others' payments, which the file lacks. From version 4 it covers the order within a block, which the file's buckets have lost.
- **Mark them as unknown.** Earlier command lines read `sent/` too. They would rebuild a record with an unknown byte, and would call a rejected row settled if the mark were in the height.
  It would be safe in `sent/GENESIS_HASH/`, which they do not read. That takes a move of a live record, and a third outcome in both clients. Python would still have to run once.
