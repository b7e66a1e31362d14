# A wrong PIN was tried again where its refusal could not be noted

**Found by** a tester of operators' tools.

**How it showed.** A job with a wallet on a read-only mount used one try of the PIN on each run, until all users of the token were shut out.

**Cause.** The file `pin-refused` was the only memory of a refusal.

**Fix.** The token remembers too. If it says that a PIN has failed since the last login, both clients try one only if they can write that file.

**Tests.** `a_wrong_pin_is_tried_once_also_where_its_refusal_cannot_be_noted`, and the same steps in `test_tokens.py`.

**Cost.** After anyone's wrong PIN, a read-only wallet waits for another user's login. A token that does not report failed tries gets no protection from this.
