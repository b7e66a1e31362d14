# A wallet stopped with `pruned` after it was killed during a payment

The record that this entry describes [has since been deleted](../paying-without-state.md#deleting-the-record), with its tests.

**Found by** a tester of wallets. The payment committed, its run never saw the receipt, and nodes pruned the block. No later payment with a reference could be made.

**Cause.** The record took in an order only with its receipt. Without that one order it led to no proved hash.

**Fix.** Both clients write each order's ids into `sent/unanswered/` before they send it. If no node lists the missing orders, they try their own: all settled and in the order of signing, and then with up to four that were
dropped, rejected or overtaken. A guess counts only if it gives the proved hash, so none can be wrong.

**Tests.** `a_wallet_that_was_killed_goes_on_though_nodes_have_pruned_its_order`, `test_either_client_goes_on_after_a_killed_payment_is_pruned`, and those of `unanswered.rs`.

**Cost.** Two more syncs for each payment or bulk. A search that fails takes up to two million hashes longer.

**Left.** Bulks that were sent side by side commit in any order, and n of them have n! orders. A rejection inside a bulk is not tried either, nor a gap that also has another copy's order. Sending one bulk at a time would cut a file's speed to 256 payments a block.
`known_limit_many_bulks_that_were_in_flight_are_found_in_any_order` shows it. A record that is lost has no fix, since a hash does not show which references are under it:
`known_limit_a_wallet_that_has_lost_its_record_pays_though_nodes_have_pruned_its_orders`.

## An attempt at many bulks

A run of the command line writes its receipts only when it ends, so after a kill the order of all its bulks is unknown. Three changes were built for it, and none was kept.
Runs of `pay` with 20,000 rows were killed after 6,000 or more payments. The one validator then pruned them, and the wallet tried to pay. Blocks took 100 ms, with a debug build on a shared machine.

| Change | Wallets that went on after one run | After three runs side by side | A whole run |
|---|---|---|---|
| None | 3 of 3 | 0 of 2 | 0.9 s |
| Receipts are written before each bulk is sent | 0 of 3 | 0 of 2 | 1.9 s |
| That, with four bulks in flight at most | 0 of 3 | 0 of 2 | 2.5 s |
| Receipts are written, and guesses follow their order bulk by bulk | 2 of 3 | 0 of 2 | 1.3 s |
| All three | 3 of 3 | 1 of 2 | 2.6 s |

Writing receipts alone makes it worse. By reading, a guess places each open bulk at its run's start, before every known block, and cannot put one inside such a block.
All three together limit a file to 1,024 payments for each round trip, and a wallet still stopped.

What is left to try is one bound for all runs of a wallet, in both clients. Even that would miss a bulk in which some rows were rejected.
