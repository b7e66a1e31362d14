# A rekey that lost its block still reported success, as a draft or when repeated

**Found by** a tester of the clients' fixes, with `payment submit` and with a second call of Python's `rekey`.

**Cause.** [The check](two-rekeys-in-one-block.md) was only in `account rekey` and in Python's first call.

**Fix.** Both clients check every rekey. A repeat of one whose keys held for a time must still succeed. So for a repeat they read that block's statement, and fail if a settled entry with no amount follows the rekey.

**Cost.** If the account has other keys and that block is pruned, the repeat fails too.

A failed read of the account [hid the loss too](failed-read-hid-a-lost-rekey.md).

**Tests.** `test_a_draft_whose_keys_are_replaced_in_its_block_never_reports_success` and `test_a_rekey_that_held_for_a_time_is_safe_to_repeat`. Each runs both clients.
