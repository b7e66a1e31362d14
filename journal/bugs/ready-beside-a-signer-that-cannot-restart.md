# A node reported ready though its signer could not start again

**Found by** a tester of operators' tools. With `node.json` and the guard deleted beside a running signer, `schedule check` passed, and nothing was logged or alerted.

**Cause.** The signer watched only its key files.

**Fix.** It repeats its start's check of its small files, and looks whether the guard's file is there. If either fails, it warns, and tells its node that no key would outlast a restart. It signs on.

**Cost.** A few small reads, five times a second. The guard's contents are not read, since they are being written.

**Test.** `check_names_a_validator_whose_signer_could_not_start_again`.
