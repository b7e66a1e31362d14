# A rekey reported success though another copy's keys had replaced its own

**Found by** a tester of wallets, by reading the specification. Two copies of a wallet can each settle a rekey in one block. Whoever then kept only the first copy would lose the money.

**Cause.** The receipt was taken for the account's state.

**Fix.** Both clients read the account after the receipt. If it has other keys, they fail and say to keep every copy. If no node gives that state, they report the receipt. Rejecting the second rekey would take a new protocol version.

**Cost.** One more read for each rekey.

**Tests.** `a_rekey_whose_keys_another_copy_has_replaced_reports_no_success`, in both clients. They force the second rekey before the first one's answer, not into its block.
