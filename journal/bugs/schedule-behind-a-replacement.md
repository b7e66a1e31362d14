# Behind a replacement of keys, the schedule foretold what could not happen

**Found by** a tester of the operator's tools. `schedule show` gave heights to proposals that were sure to lapse, that waited behind a later one, or whose
quorum the replacement would erase. A second proposal of the same keys was due in every epoch. `schedule check` passed a change that a displaced proposal would void.

**Cause.** The command and the page each had a short copy of the rules: the later of the proposal's own height and the next open epoch. That is right only while the slot is free.

**Fix.** The ledger makes one forecast, in `governance/forecast.rs`. A copy of the state seats, displaces, lapses and activates with the chain's own functions, and jumps from one
cut-off that matters to the next. The view gives the result as `earliest` or `obstacle`, and `show`, `propose`, `approve`, `wait`, `check` and the page read that. No rule of the chain changed.

**Weighed and dropped.** Running empty blocks on the copy. A proposal may name any height, so that has no bound.

**Cost.** Each view verifies the proof of each live replacement. A second proposal of the same keys still holds the slot until it is
cancelled or lapses, since that is a rule of the chain. The commands now say to cancel it.

**Tests.** `forecasts.rs` of the ledger, and `behind_a_replacement_of_keys_show_and_check_go_by_every_proposal_that_comes_first`.

**A tester of this fix** found that `check` said "would pass" behind a pending proposal that cannot activate. It now refuses, and names that proposal (`check_refuses_behind_a_proposal_that_holds_the_slot_and_cannot_activate`).
The same tester found these:

| Find | Cause and fix | Test |
|---|---|---|
| Through an earlier release, `check` passed a change that the pending proposal would void | A missing field read as "no". Now `check` fails there, and says to ask an upgraded node | `check_does_not_pass_behind_a_pending_proposal_of_which_an_earlier_release_says_too_little` |
| A view took 150 ms with 60 approved replacements | Each forecast verified and planned all proposals before its own. The approved ones now share one trial, which takes 10 ms. Each unapproved one still walks the queue, but verifies only itself | `a_view_costs_in_proportion_to_the_approved_replacements` |
| `show` said "lack a key" of a validator that had registered | It went by a replacement that could not activate | `a_replacement_that_cannot_activate_is_not_said_to_erase_a_registered_key` |
| `check` passed a validator that had rotated a key and lost the old one | The old key must sign the report, so it counts by itself | `a_rotated_key_does_not_stand_in_for_the_lost_one_that_must_sign_its_report` |
| `key list` said that a voting node cannot vote | A key whose file is gone signs from memory, and the line now says so | The walk-through in `docs.rs` |
