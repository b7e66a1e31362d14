# The recovery from a theft published the thief's message key

**Found by** a tester of messages between banks.

**Cause.** `member key` made a new key only if a lock had shut the bank's mailbox. A bank that had not yet published has none.

**Fix.** `account replace`, which starts every recovery, adds a new message key to the wallet's file.
Rotating at every first publication would be simpler, but the gateways that already have the file would then lack the published key.
A second tester found that it did so in silence, so the backup and the gateways lacked the key. It now says to copy the file.

**Test.** `test_a_claim_waits_while_it_would_set_a_thiefs_hold_free`, in its last line, and `a_locked_account_starts_its_recovery_and_is_told_of_its_new_message_key`.
