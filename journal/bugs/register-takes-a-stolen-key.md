# `key register` gives the seat a key that was stolen

**Found by** a tester of the fixes for keys. A rotation was refused, and its key stayed in the home. The home was stolen, and the seat's keys replaced. The next `key register`
took that leftover key, and after the migration the thief's copy voted.

**Cause.** `register` reused the newest key file that was not registered, and relied on the chain to refuse an old one. The chain had never seen this one. The
[fix that keeps a refused key](register-erases-on-a-refusal.md) made such files common.

**Fix.** The reuse is deleted: `register` makes a new key unless one of the home's is registered. A list of the keys that a home held at its replacement would have kept the reuse, but a
restored home or a second home of the same signer would lack that list.

**Cost.** A key that was made elsewhere and imported can no longer be registered, and each refused attempt leaves one more file.

**Test.** `a_nodes_refusal_erases_no_key_and_that_key_is_never_registered_later`.
