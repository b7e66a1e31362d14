# On a full disk an order was sent with no note

**Found by** a tester of banks' tools. Once nodes had pruned that order, the wallet could pay under no reference.

**Cause.** Both clients dropped any error in writing `sent/unanswered/`.

**Fix.** If a full disk, a quota or a limit on files' size leaves no note, the order is not sent. A read-only wallet still pays, as the manual says.

**Tests.** `an_order_is_not_sent_if_a_full_disk_leaves_no_note_of_it`, in both clients.
