# A wrong PIN was tried again where its refusal could not be noted

**Found by** a tester of operators' tools.

**How it showed.** A job with a wallet on a read-only mount used one try of the PIN on each run, until all users of the token were shut out.

**Cause.** The file `pin-refused` was the only memory of a refusal.

**Fix.** The token remembers too. Once it says that its count of tries is low, which Kryoptic does only after several failures, both clients try a PIN only if they can write that file.

**Tests.** `a_wrong_pin_shuts_nobody_out_where_its_refusal_cannot_be_noted`, and the same steps in `test_tokens.py`.

**Cost.** While that count is low, a read-only wallet waits for another user's login. A token that does not report failed tries gets no protection from this.
