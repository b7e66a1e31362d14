# A new key got the file name of a lost one

**Found by** a tester of operators' tools. `ed25519.0.key` was lost, and `key replace` wrote the new key under that name. The backup turned up and was put back, as the manual asks, and the seat's new key was gone.

**Cause.** A key's number followed those of the files that were there.

**Fix.** If the chain knows a key of that scheme which the store lacks, the new one is numbered by the chain's height. A counter in the directory would be lost with the keys.

**Test.** `a_new_key_does_not_get_the_name_of_a_lost_one`.

A tester of the operator's manual then showed the same once the late-key window has closed, when the chain lists no key of the validator. Such a validator's new keys are now numbered by the height too. The test is `a_new_key_does_not_get_the_name_of_a_lost_one_that_the_chain_has_dropped`.
