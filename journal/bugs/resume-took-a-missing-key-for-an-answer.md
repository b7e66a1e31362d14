# `resume` took a missing key for an answer

**Found by** a tester of the core.

**How it showed.** Three validators were restored from backups, and the fourth was down with later blocks. Each `resume` passed in a script with no `--at`, and a block with a receipt was replaced. The fourth was listed as `no_key`, since it had missed a switch, or since its lagging standby was linked.

**Cause.** The command listed the reasons that mean "not heard", and took every other for "heard".

**Fix.** Only a validator that votes or is held back counts as heard. One that is catching up does not, since it may be a standby whose signer knows of later blocks. The command gives those ten seconds to become held back.

**Cost.** With an unkeyed member, a script needs `--at` until over a third of the weight votes.

**Test.** `only_a_validator_that_votes_counts_as_heard`.

**A third way.** The tester then showed that the fourth validator had moved, and its old machine was up and held back. That proves the same keys as a restored backup and is as strange to the seat, so no node can tell the two apart. So that path is deleted, and only a validator that votes counts as heard.

**Its cost.** A script that resumes a network whose validators were all restored needs `--at`, which release 0.4.0 did not ask for there. Its guide's own example gives `--at`.

**A fourth way.** That fix still let a lone validator through, as one with no other operator to ask. A further tester restored the founder of a grown network from a backup of the time when it was alone, and a script's `resume` replaced a receipt's block. The committee of its last block is just what a restored node cannot vouch for, and its `peers` need not name later members. So that path is deleted too, and a script gives `--at` for a lone validator. `a_lone_validator_that_is_moved_by_copying_goes_on_once_it_is_resumed` shows it.

**What stays.** Over a third of the weight that votes, since that has a member of every quorum.

**Test.** `a_script_resumes_no_node_that_hears_only_an_old_machine_of_another`.
