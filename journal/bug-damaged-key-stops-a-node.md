# A disk fault under accounts' lattice keys stops a node

**Found by** a review of the store of keys.

**How it shows.** Keys beyond 256 MB lie on the disk. If one cannot be read back or written, the ledger panics. The node turns that into a plain stop that names the file, and its next start loads the keys anew.
No verdict or answer is ever made from such a key.

**Cause.** Reading an account cannot fail in the ledger's interface, and execution, hashing, snapshots and the API all rely on that.

**Open.** Three ways were weighed, and none was built. An error in place of the panic would run through all of those callers, and the node would have to stop all the same, since it cannot judge the
account's transfers. A flag with a stand-in key is less code, but each thread that answers would have to look at it, and one that forgot would answer wrongly. To go on, the node must get the key from a peer by its fingerprint,
which takes a new request, and a ledger that can wait for it.

**Test,** expected to fail: `known_limit_a_damaged_key_is_reported_with_no_panic`.
