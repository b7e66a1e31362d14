# A follower with every block stayed at `catching_up`

**Found by** a tester of the core, in two ways. One of a restarted follower's two peers had missed a migration, and did not vote. Or its peers were just a quorum, and one gave no usable answer.

**Cause.** The rule for few peers counted those that do not vote against it. And it was off as soon as the voting peers weighed a quorum, so that all of them had to answer.

**Fix.** It counts only peers that vote. Beside a quorum of peers it stays on, and then also asks for a third of the weight. Each read is still confirmed by itself.

**Tests.** `a_standby_catches_up_though_one_of_its_two_peers_does_not_vote` and `a_standby_catches_up_though_one_of_a_bare_quorum_of_peers_never_answers`. Both failed before.
