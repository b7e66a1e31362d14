# A repeated `genesis descriptor` left no signing record

**Found by** a tester of the operator's manual. The command failed on a full disk, between its key and its record. The repeat exited with 0, and the founder was `held back` at the first block. `join` shares the code.

**Cause.** The key file was written first. The repeat could not tell it from a key that had signed elsewhere, and rightly did not vouch for it.

**Fix.** The record names a key before its file is written. A failure between the two leaves only the fingerprint of a key that nobody has. A signer's guard names the keys that it makes, so its order stays.

**Cost.** None.

**Test.** `a_descriptor_that_is_repeated_after_a_failure_has_a_record_for_its_keys`.
