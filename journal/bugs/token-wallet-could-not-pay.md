# Python could not pay from a token wallet that had another one's keys

**Found by** a tester of payers. Release 0.2 had made two wallets in one token, and the first one's account was given the second one's keys. `pay` said that the token lacked them.

**Cause.** The [fix for drafts](one-holder-signs-for-all.md) hid such keys from every use.

**Fix.** They are hidden only where holders are counted: for a draft, and for a joint account. A sole owner pays from its own account with whichever keys the chain proves.

**Left.** Such an account's drafts are still signed with the other wallet, as the changelog says. Offline, a draft's keys are only its drafter's word, so they must not choose among the token's.

**Test.** Python's `test_a_wallet_of_release_0_2_does_not_sign_for_another_holder_in_its_token`.
`test_known_limit_a_wallet_of_release_0_2_signs_drafts_with_keys_that_it_was_given` shows what is left.
