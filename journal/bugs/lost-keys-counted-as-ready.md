# Keys that were lost long before the cut-off still counted as ready

**Found by** a tester of the schedule.

**How it showed.** Nodes reported ready for hybrid a whole epoch before the cut-off. Two of them, 35% of the weight, were then restarted without their lattice keys.
The change locked in, and the chain halted at the activation. A rotation and a build that was rolled back did the same.

**Cause.** A node reported as early as the chain admits, and no message takes a report back.

**Fix.** A node reports only in the last sixteenth of that epoch, and at least in its last 40 blocks. It reports only with keys that a restart would find: not one whose
file has been damaged since it was read, and none while its signer fails. The chain's rule is unchanged, so old blocks keep their verdicts and early reports of older nodes count.
After a postponement the view shows who counted at that cut-off until new reports are due.

**Tests.** `keys_that_are_lost_late_in_the_epoch_of_reports_postpone_until_they_are_back` and the two beside it,
`an_unwritable_home_or_a_damaged_key_file_postpones_a_change_until_it_is_mended`.

**What is left.** A key that is lost after its report still counts. With the default epochs that is under 4 minutes before the cut-off, where it was an hour. The 30 minutes from the
lock-in to the activation have no fix, since a node cannot tell lost keys from a partition whose other side has switched.

**Cost.** Operators learn whose node is not ready only shortly before the first cut-off, so a laggard postpones a change more often. A node that is down for all of those blocks does not count.

**What lost.** A message that withdraws a report needs a new protocol version, and would not help the networks that have yet to migrate. Today's rules allow one withdrawal: to register
another key, which nobody has shown. But a node must not make keys, and the file that its operator puts back would then be the wrong one. A window of a few blocks would let every wave of restarts postpone a change.

**Expected to fail:** `known_limit_before_version_5_keys_that_are_lost_between_their_report_and_the_cut_off_postpone_the_switch`, `known_limit_before_version_5_keys_that_are_lost_after_the_lock_in_do_not_halt_the_chain`, `known_limit_a_switch_at_the_least_min_ready_outlasts_the_failure_of_one_in_ten`.
[Why there is no fallback](../forgetting-votes.md#halts-that-have-no-fix) is argued with the other halts.

**A lost passphrase or PIN** counts as ready too. A node, or a signer with key files, does not look at the passphrase's file again once its keys are open. No fix for that was tried.
A signer with a token sees that the PIN's file is gone, but [cannot try the PIN in it](signer-overlooked-its-token.md).
`known_limit_a_key_whose_passphrase_is_lost_does_not_count_as_ready` shows it for a node. The two cases of a signer have no test.
