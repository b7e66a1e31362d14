# `payment draft --from wallet/account.json` stopped with `pruned`

**Found by** a tester of wallets. That is the manual's form of the command.

**Cause.** Only a directory counted as a wallet.

**Fix.** An `account.json` with `sent/` beside it uses that record.

**Test.** `a_draft_from_a_wallets_account_file_uses_the_record_beside_it`.
