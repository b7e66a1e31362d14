# `conflict` and `too_old` were given for payments that had settled, or later did

**Found by** testers of wallets and of the ledger.

**Causes.** A client passed on the code of a node's bare error, so a liar chose `too_old` or `conflict`. And a rival with another creation time was a `conflict` if it outlasted the one signature, though the same command paid a window later.

**Fix.** Those two codes and `expired` become `undecided` when they are only a node's word. A rival with another time gives `reused`, which names that time. If its hold had lapsed before the request left, it is a wrong answer, and another node is asked.

**What was weighed.** The conflict could be made true by refusing such a payment for ever. But a dated account may use a reference again, and the signed order stays valid whatever a client says.

**Tests.** `an_old_receipt_under_its_reference_does_not_end_a_dated_payment`, `a_nodes_word_does_not_become_a_final_error` and `a_rival_with_another_creation_time_is_no_conflict_and_is_named`.
