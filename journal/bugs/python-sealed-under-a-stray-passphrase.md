# Python sealed new keys under a passphrase that the wallet did not have

**Found by** a tester of the clients' fixes. `Wallet.load` takes any passphrase for keys in the clear, and `rekey` then sealed only the new keys under it.

**Cause.** [The command line's fix](rekey-under-a-stray-passphrase.md) left Python out, since its passphrase is an argument. But no file had confirmed that either.

**Fix.** Such a wallet saves no key, for a rekey, a claim or an opening. It still loads and pays.

**Test.** `test_no_key_is_sealed_under_a_passphrase_that_the_wallet_does_not_have`.
