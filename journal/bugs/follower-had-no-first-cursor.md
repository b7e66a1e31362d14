# A Python follower could not save where it started

**Found by** testers of a treasury's tools and of files of payments.

**How it showed.** `follow(since="now")` gives its first cursor with its first payment, so a restart before that missed what came in between.
The manual then advised saving `tip().height + 1`, which gave no payment on a node that had pruned.

**Cause.** A height lacks the account's hash before it, which such a node needs.

**Fix.** `Client.cursor(account)` returns the cursor at which `"now"` starts. The manual says to save that, and that a height needs all history.

**Cost.** None.

**Test.** `test_a_quiet_account_is_followed_after_its_last_entry_is_pruned`.
