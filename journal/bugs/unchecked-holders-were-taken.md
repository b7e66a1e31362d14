# Replaced keys became a holder wherever the check could not be made

**Found by** a reader of the code, and shown by a tester of the known issues.

**How it showed.** In a closed network, keys that their owner had replaced joined a treasury, and the thief emptied it. With a pruned or long statement, a removed holder could come back. Both gave only a warning.

**Cause.** Each guard went on if it could not read what it needed.

**Fix.** Both refuse, in both clients. A closed network tells any account whether another exists, and a holder with no account has replaced nothing. One that has an account needs its own pass, or a new wallet.
A holder that stays needs neither unless the threshold falls, so a thief can always be removed. Where the statement cannot show former holders, the drafter must say with `--never-held` that the new wallets are new.

| Option | Why not |
|---|---|
| Have each joining holder sign the draft | A proof takes no more signatures than the threshold, and no holder signs an opening |
| Have a node say whether keys were replaced | It would leak that of any account whose file one has, and nodes of release 0.5.0 lack it |
| Ask the holder's own pass for every holder | A refusal is the same for "no account" and for "other keys" |

My first form asked before the opener had left its pass, so a closed network opened no joint account with no `--as`. A second tester found that, and three more faults of the fix:

| How it showed | Cause | Fix |
|---|---|---|
| A treasury went from 2 of 3 to 1 of the same 3, and a holder's thief emptied it | I took it that a holder who stays gains nothing | Under a lower threshold every holder is checked, in both clients. That costs a further `--as` for each that has an account |
| A locked joint account could not run `account replace` | Asking which accounts exist takes a live account's pass | That command goes on without a pass. Its row gives no power, and the claim checks again |
| The repeat of a settled opening was refused, and told to fund another account | A repeat was spared only if the opener could read the account | It is also spared if the nodes agree that the account exists. Any one node's word would let a liar switch the check off |

**What remains.** `--never-held` is the drafter's word. The statement does not show the holders that a genesis gave a joint account, so those can come back.
A client that names only one node of a closed network still takes that node's word on which accounts exist, so that node can switch the check off. A third tester showed it, in `one-node-has-replaced-keys-given-an-account`. A holder's account should be read first, and a proved refusal should give way to no node's word.

**Tests.** `test_a_holder_with_a_hidden_account_joins_only_with_its_own_proof` and `test_keys_that_held_an_account_in_pruned_blocks_do_not_get_it_back`. For the second tester's finds, `test_a_lower_threshold_needs_the_proof_of_each_holder_that_stays`,
`a_settled_opening_is_repeated_after_a_holder_has_got_an_account` and `a_locked_account_starts_its_recovery_and_is_told_of_its_new_message_key`.
