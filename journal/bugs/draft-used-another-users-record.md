# A draft from `wallet/account.json` used another user's record

**Found by** a tester of the clients' fixes. A clerk who could not read `sent/` got `pruned`. Root's draft rewrote a service's record with files that the service could not read, so that one got `pruned`.

**Cause.** [An earlier fix](draft-ignored-the-wallets-record.md) took any `sent/` beside the file.

**Fix.** It is taken only if the user owns it. Anyone else uses the machine's record, as before.

**Left.** Root still writes its own files into a wallet that it names as a directory. `chown -R` mends that.

**Test.** `a_draft_from_an_account_file_leaves_another_users_record_alone`.
