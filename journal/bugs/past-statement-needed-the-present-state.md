# A past statement still failed in a halt

**Found by** a tester of operators' tools, after [the first fix](tools-failed-in-a-halt.md). A camt.053 got 503 `stalled`, and `account statement --to` failed at a validator that had restarted in the halt.

**Cause.** Both need the asset's code and decimals. The gateway read those from the present state. The command asked for an old state only after the answer `stalled`, and a restarted node says `catching_up`.

**Fix.** Both call `Light::terms_since`, which takes any proved state from the statement's last block on. The command's second light client is gone.

**Left.** A period that ends at a date still needs the present block, or `--allow-stale`.

**Test.** `a_past_statement_is_given_by_a_validator_that_has_restarted_in_a_halt`.
