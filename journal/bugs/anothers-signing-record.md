# A node took another validator's signing record for its own

**Found by** a tester of disks.

**How it showed.** An operator filled a new disk from a peer's `data/`. The node repeated that peer's votes, its links were dropped, and it said `cut off`
while the chain stayed halted.

**Cause.** Nothing compared the signer of the record's votes with the node's validator.

**Fix.** The node does not start, and names both validators and the remedy. Once the file is deleted, its record is lost like any other.

**Test.** `another_validators_record_is_refused_and_left_alone`.

**Tried first.** Setting the record aside and starting. But a slip in `validator` of `config.toml` would then have cost a node its own intact record.
