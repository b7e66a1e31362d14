# A failing proposal held every rotation up

**Found by** a reviewer of the known issues, and shown on real processes.

**How it showed.** A newcomer that the next quorum needed could not link, so its proposal locked in and failed at every epoch. Another validator's rotated key was still waiting ten epochs later.

**Cause.** An epoch has one candidate, which holds both the proposal and the rotations. When it fails, the present committee goes on, and the proposal is back at the next cut-off.

**Fix.** In [version 6](../version-6.md), a proposal that fails together with a rotation is postponed by two epochs, so the rotations get a candidate of their own. It never gives up its last chance so.

**Cost.** Such a proposal is retried an epoch later. A validator that rotates in every epoch can halve its tries, but cannot delay its first one.

**Tests.** `a_key_rotates_although_a_proposal_fails_at_every_try`, whose story fails on version 5, and `a_proposal_does_not_give_its_last_chance_to_rotations`.

## What remains

A tester of the core found that the proposal looks for rotations only among its own members. So the rotation of a validator that it would remove still waits, until the proposal is cancelled, lapses or succeeds, or another validator rotates.
That validator goes on voting. The rule was left as it is, since a change of execution would have met no tester before the release. `known_limit_a_key_rotates_beside_a_failing_proposal_to_remove_its_owner` shows it.
