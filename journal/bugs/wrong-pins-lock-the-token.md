# Wallets used up a shared token's tries

**Found by** a tester of leads, and its second form by a tester of operators' tools.

**How it showed.** A job with an old PIN tried it at each run, until only the last try was left, and a signer on that token no longer started. Eight commands that
started together locked the token outright.

**Cause.** Only signers wrote `pin-refused`. And nothing kept other processes out between the look at the token's flags and the login.

**Fix.** Wallets write that note too, in both clients. A login holds a lock on the token's library file, which is the one file that all its users share. Any user of the
machine can lock it, so the command line and the signer wait 30 s at most.

**Tests.** `a_stale_pin_never_locks_the_token`, and Python's `test_tokens.py`.

**What is left.** Logins from several machines can still race. `account new` has no wallet yet to hold a note, so it only spares the last try.
