# A new or reset guard counted as intact after one vote

**Found by** a tester who followed up other testers' leads.

**How it showed.** In a halt, a validator's keys moved to a signer, which signed one vote. The node then lost `data/`, resumed by itself, and skipped a
round in which it had signed commit. A block with settled payments was replaced.

**Cause.** To spare operators after a power cut, any guard that held a vote was taken for whole in a stall. One that began at this height lacks what came before.

**Fix.** The guard stores its coverage: all votes, those since it was made, or unknown after a reset or a copy. It becomes "all" when its signer makes
its first key, or has signed at three heights in one run. A power cut changes none of that. A guard also counts as unknown if the node's own record holds
a vote that it lacks.

**Tests.** `a_new_or_reset_guard_vouches_only_once_it_has_signed_at_three_heights` and its neighbours in `signer/src/restore_tests.rs`.

**Cost.** After `reset-guard` in a halt the node needs `resume`, even with an intact record, since a standby may have signed later. A signer of an
earlier release does not say what its guard covers, so it is still believed after one vote.
