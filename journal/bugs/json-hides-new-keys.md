# In JSON, a draft that gave the account away looked empty

A tester of wallets found that `payment show --json` printed 0 rows and a total of 0 for a change of keys, whoever was to get the account, and that `--expect-total 0` passed it.
Only the text form had been taught about new keys.

The JSON now has `action`, `new_holders` and `new_threshold`, and `--expect-rows` or `--expect-total` refuses a change of keys.

Test: `a_change_of_keys_is_named_in_json_and_is_never_the_payments_that_are_expected`. It costs nothing.
