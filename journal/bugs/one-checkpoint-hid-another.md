# One checkpoint hid another

**Found by** testers of keys and of audits.

**How it showed.** `init` had copied the first post-quantum checkpoint into `config.toml`. After ML-DSA was retired, the node got the new `genesis.checkpoint`, never read it, and served a history that only the retired keys had signed.
And `audit-join` called a history anchored that contradicted the auditor's own file.

**Cause.** Five places each chose one checkpoint and dropped the other. The join even chose the reports' own.

**Fix.** `Checkpoints::of` orders the named one and the one beside the genesis. A verifier starts from the later, and requires both. That holds for nodes, `restore`, `init`, `join`, operators' commands, clients, the gateway, audits and joins.
A node also no longer passes over a `genesis.checkpoint` that it cannot read, since that may be the new one.

**What one checkpoint still decides.** A check with no node has no hash path between the two, so it goes by the later. `checkpoint prove` makes its path to the named one, and trusts no key.

**Weighed and dropped.** Taking only the later one. Two checkpoints of two histories would then pass in silence.

**Cost.** One more request when a client starts with two. A damaged `genesis.checkpoint` stops a node until it is replaced or removed.

**Test.** `a_named_checkpoint_does_not_hide_the_one_beside_the_genesis`.
