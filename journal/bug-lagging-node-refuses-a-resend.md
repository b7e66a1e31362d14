# A node that lags refuses the resend of a settled payment

**Found by** a tester of the fixes for answers. Just after a cut, a follower answered `unknown_sender` for a payment that had a receipt.

**Cause.** Refusals that rest on the state do not pass [the barrier](read-barrier.md).

**Open.** No fix has been tried. An idea: pass it before such a refusal, and judge again if it brings later blocks.

**Test,** expected to fail: `lagging-node-refuses-a-settled-payment` in `known_issues/`.
