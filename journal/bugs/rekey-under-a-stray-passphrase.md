# `account rekey` sealed the new key under a stray passphrase

**Found by** a tester of wallets. The wallet's keys were in the clear, and `KEYTURN_PASSPHRASE` held a token's PIN. The money then depended on that PIN, and nothing said so.

**Cause.** A passphrase was compared only with sealed files.

**Fix.** `account rekey`, `account replace` and `Wallet::add_keys` refuse a passphrase from the environment if all the wallet's key files are in the clear.

**Test.** `a_rekey_seals_no_key_under_a_passphrase_that_the_wallet_does_not_have`.
