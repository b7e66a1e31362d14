# `key replace` sealed new keys under a stray passphrase

**Found by** a tester of the operator's manual. A wallet's `KEYTURN_PASSPHRASE` was still set. The node could not open its new keys, and the seat lost its vote at the activation.

**Cause.** Only wallets refused a passphrase beside keys in the clear.

**Fix.** `key replace` refuses unless every key file is under that passphrase. It first made the wallets' check, which a second tester passed with one damaged or sealed file. A third found that its advice to unset the passphrase, given for a damaged file, left the new key in the clear. `key register` and `key rotate` stay as they are: their keys take no seat from a working key until the node reports that it can sign with them.

**Cost.** An operator who wants the new keys encrypted runs `key encrypt` first. In a home with no keys there is nothing to compare with, and the passphrase is taken as meant.

**Test.** `a_replacement_is_not_put_under_a_passphrase_that_the_other_keys_lack`.
