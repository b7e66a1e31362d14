# Behind a replacement of keys, the schedule foretold what could not happen

**Found by** a tester of the operator's tools. `schedule show` gave heights to proposals that were sure to lapse, that waited behind a later one, or whose
quorum the replacement would erase. A second proposal of the same keys was due in every epoch. `schedule check` passed a change that a displaced proposal would void.

**Cause.** The command and the page each had a short copy of the rules: the later of the proposal's own height and the next open epoch. That is right only while the slot is free.

**Fix.** The ledger makes one forecast, in `governance/forecast.rs`. A copy of the state seats, displaces, lapses and activates with the chain's own functions, and jumps from one
cut-off that matters to the next. The view gives the result as `earliest` or `obstacle`, and `show`, `propose`, `approve`, `wait`, `check` and the page read that. No rule of the chain changed.

**Weighed and dropped.** Running empty blocks on the copy. A proposal may name any height, so that has no bound.

**Cost.** Each view copies the agenda once for each live proposal, and verifies the proofs of the replacements before it. A second proposal of the same keys still holds the slot until it is
cancelled or lapses, since that is a rule of the chain. The commands now say to cancel it.

**Tests.** `forecasts.rs` of the ledger, and `behind_a_replacement_of_keys_show_and_check_go_by_every_proposal_that_comes_first`.

**A tester of this fix** found that `check` said "would pass" behind a pending proposal that cannot activate. It now refuses, and names that proposal (`check_refuses_behind_a_proposal_that_holds_the_slot_and_cannot_activate`).
Two finds are known issues: nodes of earlier releases do not say which proposals void the others, and each forecast repeats the steps of all proposals before its own.
