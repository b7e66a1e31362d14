# `key register` erased its key on one node's word

**Found by** a tester of operators' tools.

**How it showed.** A node answered `refused`, and submitted the registration afterwards. The erased key entered the committee, and the validator lost its vote.

**Cause.** `rotate` tidied up after a refusal, though the signed message had left and stayed valid.

**Fix.** That erasure is deleted. `key register` uses the key again at its next run.

**Test.** `a_nodes_refusal_erases_no_key_and_that_key_is_never_registered_later`. The test that a refused rotation leaves no key now asserts that it keeps it.

**Cost.** Each refused rotation leaves an unused key.
