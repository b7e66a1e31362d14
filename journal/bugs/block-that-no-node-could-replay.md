# One account made a block that no node could replay

**Found by** a tester of the ledger. A dated account sent atomic bulks whose first member had a creation time, and whose others had none. One block took 30,600 lasting references, where 20,000 are allowed.
From then on every node that started exited with "does not execute here".

**Cause.** Settlement holds an atomic bulk to the log's limits only if its first member is lasting. A body lists members one by one, so a replay applied the limits to each, and dropped some.

**Fix.** A replay no longer applies those limits. It executes a block that a quorum has certified, and cannot see where a bulk ends. That also starts a network that already has such a block.
Admission refuses a bulk of that shape. It asks settlement's own rule whether an empty block has room, so it also refuses an atomic bulk that no block could ever take. One of those had made nodes refuse everyone as `stalled`.

| Option | Why not |
|---|---|
| Count the lasting members in settlement | It changes what a block drops. Old and new builds would refuse each other's blocks, and old blocks would fail audits |
| Refuse every bulk with both kinds of member | One that begins with a lasting member is counted whole, so it is harmless, and 0.4.0 took it |

**A wrong guess.** For the golden block I first tried to pass the account's limit with one bulk. The gate stops that, since it holds each lasting member's place against the room. It takes two bulks, or the block's limit.

**What is left on version 5.** A faulty validator, or one on 0.4.0, can still put such bulks into its own lane, and so pass both limits. [Version 6](../version-6.md) counts a bulk if any member is lasting, as `no_block_passes_the_limit_on_the_log` shows. A node of 0.4.0 must upgrade to start after such a block.

**Tests.** All three failed before the fix.
`every_block_that_a_leader_makes_is_replayed_redone_and_audited_alike` and `what_admission_calls_fit_gets_an_outcome_alone_and_together_keeps_the_limits` draw dated and lasting members under low limits.
`the_node_starts_again_with_every_receipt_and_passes_an_audit` starts a home that 0.4.0 had stopped. `only_from_version_6_no_block_passes_the_limit_on_the_log` is expected to fail.
