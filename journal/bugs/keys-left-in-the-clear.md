# Keys stayed in the clear after `key encrypt` and `key retire`

**Found by** a tester of operators' tools.

**How it showed.** `key encrypt` said that all files were under the passphrase, and left those of the wallets in `opened/`. A `key import` that was killed left a
temporary file with the key, which outlasted both commands.

**Cause.** Both saw only `keys/*.key`. `encrypt` also replaced a symbolic link and left its target, and did not overwrite the old bytes.

**Fix.** `encrypt` descends into `opened/`, encrypts a link's target, overwrites the file that it replaces, and warns of a hard link. Both commands erase the
temporary files of either client. No key is used before it has its name, so those are nobody's. `O_TMPFILE` would not have removed what earlier releases left.

**Test.** `no_copy_of_a_key_outlasts_its_encryption_or_its_retirement`.
