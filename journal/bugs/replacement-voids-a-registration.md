# `key register` and `schedule check` overlooked a pending replacement of keys

**Found by** a tester of operators' tools. A validator whose stolen key was about to be replaced registered a lattice key, and `schedule check` said that the migration would pass. The handover voided the registration, and the migration was postponed again and again.

**Cause.** Both looked only at the keys that the chain held at that moment.

**Fix.** `key register` and `key rotate` refuse until the replacement has activated. `schedule check` and a proposal's `unregistered` count that validator as lacking the key.

**Test.** `a_key_that_a_pending_replacement_would_erase_is_neither_registered_nor_counted`.
