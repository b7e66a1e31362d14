# One holder signed for all who shared a token

**Found by** a tester of wallets.

**How it showed.** Release 0.2 had made three wallets in one token. `payment sign --from ann` wrote three approvals. Also, a running Python program said that the token lacked keys that `account rekey` had just put there.

**Cause.** That release's labels name no owner, so each such wallet took every such key as its own. Python listed a token's keys only once.

**Fix.** A key that names no owner signs a draft only if it is in the wallet's `account.json`. Python lists the token again before it says that keys are missing.

**Cost.** An account that was given another such wallet's keys must sign with that wallet.

**Test.** `a_wallet_of_release_0_2_does_not_sign_for_another_holder_in_its_token` in both clients, and `test_holders_who_share_a_token_each_sign_with_their_own_keys`.
