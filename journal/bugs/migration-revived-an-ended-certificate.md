# A migration revived an ended certificate

**Found by** a tester of the core.

**How it showed.** A validator on hybrid keys took back a follower's certificate and a pass by rotating its Ed25519 key. When the network dropped Ed25519, both read again.

**Cause.** Each key had signed alone, and the ML-DSA key was now all that the chain asked for.

**Fix.** On a certificate or a pass in a file, a validator's keys sign together. A signature covers its suite, so no half can be taken out. A node counts a proof only if all its keys are present ones. The newest key of each scheme signs in further sets, so what is signed after a registration outlasts that change.

**What was not done.** Refusing a list that has a rotated key fails, since its holder can take that proof out. A committee's number in the statement would be refused by nodes of 0.5.0.

**Cost.** Dropping a scheme ends such certificates and passes, which must then be signed again. Those that 0.5.0 signed, and a node's own warrants, are still by each key alone: only a rotation of every key ends them for good.

**Test.** `what_a_rotation_has_ended_stays_ended_when_that_scheme_is_dropped`.
