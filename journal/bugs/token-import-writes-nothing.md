# `key import` of a key that a token had lost wrote nothing

**Found by** a tester of custody. `key list` showed the lost key as held, `key import` of its backup exited 0 with the token still empty, and `key replace` gave the lost key's label to a new one.

**Cause.** For a token, the signer listed keys from memory, and `import` skips what is listed. The fixes of both faults for key files had left tokens out.

**Fix.** An operator's list is read from the token. A key that replaces a lost one is numbered by the chain's height there too.

**Cost.** A vote may wait while the token is listed.

**Test.** `a_key_that_the_token_has_lost_is_listed_as_missing_keeps_its_label_and_can_be_imported`.
