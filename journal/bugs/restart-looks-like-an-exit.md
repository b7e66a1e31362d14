# A node that restarted itself seemed to have exited

**Found by** the tests, on a very busy machine. `localnet up` said that a node had exited while it took over its signer.

**Cause.** A node restarts by `exec`, which closed the file of its home's lock. Until the new program locked it again, no node seemed to run there, and another could have started.

**Fix.** The file stays open across `exec`, so the kernel keeps the lock. It costs one descriptor for each restart.

**Test.** `a_standby_whose_only_peer_was_its_active_node_finds_the_others_when_it_takes_over` watches the lock throughout a takeover.
