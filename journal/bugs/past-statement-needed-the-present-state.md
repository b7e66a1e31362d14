# A past statement still failed in a halt

**Found by** a tester of operators' tools, after [the first fix](tools-failed-in-a-halt.md). A camt.053 got 503 `stalled`, and `account statement --to` failed at a validator that had restarted in the halt.

**Cause.** Both need the asset's code and decimals. The gateway read those from the present state. The command asked for an old state only after the answer `stalled`, and a restarted node says `catching_up`.

**Fix.** Both call `Light::terms_since`, which takes any proved state from the statement's last block on. The command's second light client is gone.

A period that ended at a date failed too, since it asked for the present block. If nodes are stalled, their last block now does, provided that it lies past the period's end.

**Tests.** `a_past_statement_is_given_by_a_validator_that_has_restarted_in_a_halt` and `a_past_period_is_given_by_its_dates_in_a_halt`.
