# `resume` took a missing key for an answer

**Found by** a tester of the core.

**How it showed.** Three validators were restored from backups, and the fourth was down with later blocks. Each `resume` passed in a script with no `--at`, and a block with a receipt was replaced. The fourth was listed as `no_key`, since it had missed a switch, or since its lagging standby was linked.

**Cause.** The command listed the reasons that mean "not heard", and took every other for "heard".

**Fix.** Only a validator that votes or is held back counts as heard. One that is catching up does not, since it may be a standby whose signer knows of later blocks. The command gives those ten seconds to become held back.

**Cost.** With an unkeyed member, a script needs `--at` until over a third of the weight votes.

**Test.** `only_a_validator_that_votes_or_is_held_back_counts_as_heard`.

**What is left.** The tester then showed a third way: the fourth validator had moved, and its old machine was up and held back. That proves the same keys as a restored backup and is as strange to the seat, so no node can tell the two apart. Only asking for `--at` whenever another validator does not vote would close it, which breaks every script that follows release 0.4.0's steps for a network that is restored. `known_limit_a_script_resumes_no_node_that_hears_only_an_old_machine_of_another` shows it.
