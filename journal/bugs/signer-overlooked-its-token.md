# A signer overlooked the loss of its token's files and keys

**Found by** a tester of new seats. With `token.json` or the PIN's file deleted, or the guard emptied, the node reported ready, and its signer's next start had no keys or failed. And `schedule check` passed a registered key that the token had lost.

**Cause.** The signer looked only at its credentials, at whether its guard existed, and at key files.

**Fix.** It also looks at `token.json`, the PIN's file and the guard's preamble. Every 3 s it searches the token for each key's label, in the session that it has.

**Weighed and dropped.** Listing the token, for which votes would wait. Reading the whole guard, which races with its writer.

**Cost.** A vote may wait for one search. A wrong PIN in the file goes unnoticed, since trying it would use up the token's tries.

**Tests.** The three whose names begin with `check_names_a_validator_whose_`.
