# An offline copy of a wallet signed a row that another copy had paid

**Found by** testers of wallets, as the rest of [a drafter's power](drafter-gets-a-paid-row-signed.md). A sole owner with no network signed any draft whose references its own records lacked.

**Cause.** A short draft proved nothing, and the signer took the drafter's word.

**Fix.** In both clients that path is deleted. A short draft now carries the account's history, its state and a proof of that block, and a draft that proves nothing is refused as `unchecked`.

| Other design | Why not |
|---|---|
| Make every draft long under version 4 | Two open drafts would void each other. And a signer with no network cannot tell that version 4 is in force, so a drafter would claim version 3 |
| Derive a short draft's new reference from its last valid height | A drafter could have that reference paid beforehand. Only a hash of the history excludes that |

**Tests.** `an_offline_copy_of_a_sole_wallet_refuses_a_short_draft_of_a_paid_row`, `test_a_short_draft_is_signed_offline_only_with_a_whole_and_recent_history` and `test_either_client_signs_the_others_short_draft_offline`.

**Cost.** A short draft grows by about 115 bytes an order, and by a receipt's file. Its signer needs the drafter's checkpoint. An account with over 2^20 orders, or whose history the named nodes have pruned, signs its own references only with nodes named.
So does one whose drafter is of an earlier release. In return, an expired draft can be drafted and signed again offline, and a read-only wallet can sign.
