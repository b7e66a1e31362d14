# Six more ways in which pruning stopped a wallet

**Found by** a tester of wallets.

**How it showed.** A wallet stopped with `pruned` after a killed `account rekey`, after a killed payment and a later one by another copy, and after a full disk. In Python it also did so after over 32 wallets had paid at once,
and after paying on through the activation of version 4 or just after a `transfer` with no reference. And Python could not finish a list with a pruned receipt.

**Cause.** A rekey was noted only in the machine's record. Guesses were joined only with the wallet's own receipts. An order's note was removed even if its receipt could not be written. Python dropped records that were in use.
Its shortcut by `last-payment` carried a record past the start of the sent record with no hash of that, or a wrong one. It fetched a receipt for each earlier row, also for a draft.

**Fix.** A change of keys goes into both records. A guess is also tried with the orders that a node still has. The note stays until the receipt is written. Python reaches every record that a call holds, and takes the shortcut
only once the record has a sent hash. That alone failed the test, since a hash of entries from version 3 passed for one, so that is no longer stored as such.
It leaves out a row whose id is in the record as settled. `pay_many` then pays the others, and raises `pruned` at the end, since it has no receipt to return.

**Cost.** A change of keys writes two more files.

**Test.** `a_killed_rekey_is_noted_in_the_wallet_itself`. In both clients, `a_killed_order_is_joined_with_later_ones_…` and `an_orders_note_stays_if_its_receipt_cannot_be_written`. In Python,
`test_a_record_gets_its_receipt_however_many_others_are_used_meanwhile`, `test_a_wallet_that_pays_on_through_version_4_keeps_a_record_that_leads_on`, `test_a_record_that_starts_after_a_transfer_with_no_reference_leads_on` and `test_a_list_is_finished_though_the_receipt_of_a_paid_row_is_pruned`.

**Left.** `payment submit` has no wallet, so its orders are only in the machine's record until the wallet is next used there. Python still needs the receipt of a row that a long draft paid.

**Records that were spoiled before the fix.** No released Python client writes `sent/`. But that of 194854a spoils its `sent.sqlite` in the same way: the tester's case stops with `pruned` under it too. By reading, the next payment that
reads the account mends the file, while nodes have the blocks. After they are pruned there is no fix. The wrong hash cannot be undone, and the true one starts from amounts and others' payments, which the file never held.
`test_known_limit_an_earlier_record_with_a_spoiled_hash_leads_on_after_pruning` shows it, with a planted hash.
