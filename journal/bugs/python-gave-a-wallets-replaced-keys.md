# Python's `Wallet.keys` gave keys that a rekey had replaced

**Found by** a tester of the fixes for clients. A joint account that was made from `wallet.keys` got the first keys of a wallet that had been rekeyed.

**Cause.** Only `Wallet.read_keys` looked for later keys.

**Fix.** `keys` refuses such a wallet too, whether this process or another has rekeyed it. Giving the newest keys would be wrong as well: they name another account, and the rekey may have failed.

**Test.** `test_a_rekeyed_wallet_does_not_give_out_its_first_keys`.

**Cost.** A program that repeats an `open` after that wallet's rekey must keep the keys from before.
