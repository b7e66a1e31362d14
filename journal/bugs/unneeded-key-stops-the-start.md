# A key file that a node did not need stopped its start

**Found by** a tester of operators' tools.

**How it showed.** `key rotate` in a shell that had a passphrase, beside a node that had none. The node voted on with its old key, but did not start again after a kill.

**Cause.** A running node warned of a file that it could not read, and a starting one gave up.

**Fix.** A start fails only if no key can be read. Otherwise it warns, and its status says `missing key` if it needs that one. Refusing to seal a key beside clear ones
was the other idea, but the manual has always promised that a passphrase encrypts new keys.

**Test.** `a_key_file_that_a_node_does_not_need_does_not_stop_its_start`.
