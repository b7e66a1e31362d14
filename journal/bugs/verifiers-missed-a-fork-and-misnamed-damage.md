# `light` missed a fork, and audits named the wrong approver or cause

**Found by** a tester of the operator's tools, who tried to break the [earlier fixes](verifiers-passed-what-they-should-not.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `light` passed two live histories once the machine remembered a committee from after the fork | A refused node was tried alone, but from the remembered anchor | It is also tried from genesis or the checkpoint. A history that parts under the suite in force is a disagreement | `a_fork_is_reported_though_a_later_committee_of_one_side_is_remembered` |
| An audit counted a validator as an approver of what the thief of its keys had proposed | A proposer always counted as having approved | A proposal is an approval like any other, which a replacement of keys erases | `an_audit_does_not_take_a_thiefs_proposal_for_its_validators_approval` |
| One flipped bit in an archive's `genesis.json` stopped all uploads, as "another network" | That file has no checksum, and was believed over the objects | A node that knows the archive by its mark writes the file again. An audit names it | `a_flipped_bit_in_the_archives_genesis_is_named_and_mended` |
| The audit of a range called a lost handover `bad` | With no header before the range, it took the older committee for the right one | If the first epoch fails, the epoch before says whether the committee is missing | `the_audit_of_a_range_calls_a_lost_handover_missing` |

**Wrong guesses.** Ignoring the anchor altogether would have let a forger of a broken scheme stop every `light`, which an existing test forbids. And an audit that passes over a damaged `genesis.json` would pass damage, so it still fails.

**What is left.** A fork from before a change of suite looks like a forgery, and only gets a warning.
