# A signer that was rebuilt from its backup trusted a record that a standby had outvoted

**Found by** a tester of operators' tools.

**How it showed.** After a takeover, two signers and their standbys were lost. Each was rebuilt by `signer init`, and its keys and credentials were copied in. The first nodes resumed from their old records, and the chain forked.

**Cause.** A node's record stands in for a new guard if no other signer has served it. Nodes know a signer by its credential, and nothing tied a guard to that, so a second guard passed under the first one's name.

**Fix.** A guard's label names the credential that was made with it. Beside any other it counts as reset. An empty guard of an earlier release may have been reset, so it is now trusted only at the first block.

**The rule** behind this and two other forks: whatever vouches must name what it vouches for. A guard names its file, its credential and, while it is empty, the keys that it has made. A signer names the one process that has read the guard in this run.

**Tests.** `a_new_guard_does_not_pass_for_that_of_a_signer_whose_credentials_are_put_beside_it`, `an_empty_guard_of_an_earlier_release_may_have_been_reset`.

**Cost.** A signer that is upgraded before its first vote, in a stall above the first block, needs `resume`.
