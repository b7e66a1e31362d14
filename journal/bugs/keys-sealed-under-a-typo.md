# New keys were sealed under a mistyped passphrase

**Found by** a tester of operators' tools as a lead, and shown by a tester of leads. A tester of clients found the same in a wallet.

**How it showed.** `key replace` with a typo made keys that nobody could open. They got the seat, and the node no longer started. With no passphrase it wrote
them in the clear. `account replace` spoiled a wallet in the same way.

**Cause.** These commands opened no existing key, and `KeyDir::add` sealed with whatever it was given.

**Fix.** `add`, through which every key file is written, requires that its passphrase opens one of the directory's sealed files, if there is any. One is
enough, so that a damaged key does not stand in the way of its replacement.

**Test.** `no_key_is_written_that_the_passphrase_of_the_others_does_not_open`.

**Cost.** One more run of scrypt for each new key. A typo in a directory's first passphrase has nothing to be compared with.

A later tester read that Python's `Signer.save` had no such check. It now has: `test_no_key_is_saved_beside_encrypted_ones_that_its_passphrase_does_not_open`.
