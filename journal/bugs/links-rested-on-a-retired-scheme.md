# Links rested on ML-DSA after its retirement

**Found by** a tester of keys, by reading. A test of the mesh then showed it: a stranger who could prove another process's keys kept that process from being dialled.

**Cause.** Peers know a process by an Ed25519 key and an ML-DSA-65 key that it makes at its start. They do not dial a process to which they seem to have a link. That stayed so when the network had retired ML-DSA-65.

**Fix.** From the retirement on, a process's name also has the validator that it has proved to be, by keys that still count. If it proves none, the name has its IP address. Guests that were linked before must call again.
Nothing changes on the wire.

| Option | Why not |
|---|---|
| A hash-based key for each process | Earlier releases refuse that hello, and each link would cost a second slow signature |

**What is left.** A forger at the very address of a follower or standby can pass for it. The guide to a weakened scheme lists that, beside the key exchange.

**Cost.** After the retirement, a guest that calls from another address than the one where it listens can have two links to a peer.

**Test.** `a_forger_of_retired_lattice_keys_does_not_keep_a_process_from_being_dialled`, which failed before the fix.
