# Three more ways in which replaced keys got an account

**Found by** a tester of wallets.

**How it showed.** A holder rekeyed while a change of holders waited, and was installed with her old keys. `--new-keys treasury` named the treasury's first holders, though it had replaced one. With two nodes named, one said that a
rekeyed holder had no account while the other was away. The same check also refused too much: `account open` could not be repeated after its wallet had rekeyed.

**Cause.** Only the drafter checked. It looked up each holder's own account, and never the joint one. It took any "not found" for an answer.

**Fix.** Signers with nodes and the submitter check too, and a rekeyed wallet refuses offline to sign for its first keys. The joint account is looked up like each holder's.
An opening of an account that exists skips the check. All this holds in both clients.

Both clients give the second of two nodes 10 s to come back, and then refuse. For a while they believed the first after that wait, since the tests of one liar asked that one faulty node of two stops nothing.
A tester of payers then got replaced keys into a draft. Both cannot be had: absence has no proof, so an honest "not found" beside a silent liar looks just like a false one beside an honest node that is away.
Safety comes first. In that case, those tests now take this refusal, and ask for success once a third node is named.

**Cost.** With two nodes named and one down, no account gets new holders. Signed bytes can still be sent by a program that does not check.

**Test.** In both clients, `a_holder_who_rekeys_while_the_change_waits_is_not_installed` and `no_account_is_given_a_holder_whom_…`.
Also `test_one_node_of_two_does_not_hide_a_rekey_while_the_other_is_away`, `one_node_of_two_does_not_hide_a_rekey_while_the_other_restarts` and `an_opening_is_repeated_after_its_wallet_has_rekeyed`.

In Python, a node whose `/v1/status` failed counted as down, since a denial was heard only once that had named the network. Such a denial now counts as the second, as in Rust. The first must still name the network.
The test is `test_a_node_with_no_status_does_not_keep_a_new_holder_out`.

**Expected to fail:** `test_known_limit_a_new_holder_is_taken_though_one_of_two_nodes_is_down`, `test_known_limit_a_silent_node_does_not_keep_a_new_holder_out`.
