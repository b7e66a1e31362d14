# `resume` took a missing key for an answer

**Found by** a tester of the core.

**How it showed.** Three validators were restored from backups, and the fourth was down with later blocks. Each `resume` passed in a script with no `--at`, and a block with a receipt was replaced. The fourth was listed as `no_key`, since it had missed a switch, or since its lagging standby was linked.

**Cause.** The command listed the reasons that mean "not heard", and took every other for "heard".

**Fix.** Only a validator that votes or is held back counts as heard. One that is catching up does not, since it may be a standby whose signer knows of later blocks. The command gives those ten seconds to become held back.

**Cost.** With an unkeyed member, a script needs `--at` until over a third of the weight votes.

**Test.** `only_a_validator_that_votes_or_is_held_back_counts_as_heard`.
