# A forked Python child hung in SQLite or in a token's library

**Found by** a tester who forked while threads paid from a dated account. About one child in ten hung. A reader had also noted that a server which forks in C skips the hook that guards a token's library.

**Cause.** The child inherited locks of those libraries from a thread that it does not have. The index of dated references had brought SQLite back with no guard.

**Fix.** Both libraries are behind the same kind of gate. Python's `fork` waits until no thread is inside. Nothing can delay a fork in C, so a child that finds the gate occupied raises an error that names the cause.

**Cost.** All clients of a process take turns at their indexes.

**Tests.** `test_a_fork_waits_until_no_thread_is_in_the_index`, `test_holders_who_share_a_token_each_sign_with_their_own_keys`.
