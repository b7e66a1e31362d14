# Nodes reported ready though they could not vote at the activation

**Found by** a tester of operators' tools. In four cases a change locked in on a node's report, and the chain halted one block before the activation.

| The node | Why it did not vote |
|---|---|
| Had stopped signing beside its copy | It stays so until a restart |
| Was linked only to the validator that left | It had never caught up |
| Was a newcomer in a copied home, or had run `join` with 194854a | Its record was lost, so it was held back |
| Ran beside a new signer, while `key replace` ran on the operator's machine | It had read the guard before that vouched for the new keys |

**Cause.** The executor reports, and knew only the keys and the build.

**Fix.** The consensus core now passes or drops each report. A member must be voting. A new seat with a lost record reports only once the others that are ready are a quorum, since the chain then moves and clears its mark.
And a signer whose new key changes what its guard vouches for has its node read the guard again.

**Tests.** `a_node_that_has_stopped_signing_does_not_report_ready`, `a_copied_home_that_the_next_committee_needs_postpones_the_change`, `a_node_whose_signer_makes_its_first_keys_while_it_runs_votes_at_their_activation`.

**Cost.** A change that needs such a newcomer at once never passes. Its keys must be made again in its home, and proposed again.

The same tester saw that no alert named a node which kept its report back because its active key's file had become unreadable. `keyturn_coming_key_unusable` now counts that key too
(`each_step_of_a_migration_is_logged_and_an_unusable_coming_key_shows`).

## What testers of the fix found

| Find | Outcome |
|---|---|
| A restarted node counted as about to vote, and then found its copy | It reports once it votes (`a_node_that_has_restarted_reports_ready_only_once_it_votes`) |
| The owner of a stolen key had stopped beside the thief, and so never reported for its new keys | It does (`a_node_that_has_stopped_beside_a_thief_reports_ready_for_its_new_keys`) |
| A robbed owner that had never heard a quorum reported, and so did a copied home after a second `key replace`. Both were held back | The report now foresees all of rules R11 and R12 (`a_needed_new_seat_reports_ready_only_if_it_will_vote`). The copy also no longer signs the first block of the new seat. Such an owner needs a new home |
| A new seat that can reach only one validator reports ready | [It tries its links first](new-seat-without-links.md) |

**Replaced.** [Accepted handovers](../accepted-handovers.md) took the place of a new seat's checks before its report.
