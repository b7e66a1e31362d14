# A gap in a gateway's index hid a paid transaction

**Found by** a tester who checked clients' records. A dated account's gateway was paused while nodes pruned. It then answered the resend of a pacs.008 that it had paid with 503 `pruned`.

**Cause.** It checked each reference against its index of dated payments before it asked the log.

**Fix.** If that check fails, it asks the log, and checks only the transactions that have no outcome.

**Test.** `a_copy_whose_index_has_a_gap_still_answers_the_resend_of_a_paid_transaction`.
