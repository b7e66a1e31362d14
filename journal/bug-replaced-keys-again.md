# Three more ways in which replaced keys got an account

**Found by** a tester of wallets.

**How it showed.** A holder rekeyed while a change of holders waited, and was installed with her old keys. `--new-keys treasury` named the treasury's first holders, though it had replaced one. With two nodes named, one said that a
rekeyed holder had no account while the other was away. The same check also refused too much: `account open` could not be repeated after its wallet had rekeyed.

**Cause.** Only the drafter checked. It looked up each holder's own account, and never the joint one. It took any "not found" for an answer.

**Fix.** Signers with nodes and the submitter check too, and a rekeyed wallet refuses offline to sign for its first keys. The joint account is looked up like each holder's.
An opening of an account that exists skips the check. All this holds in both clients.

The command line now gives the second of two nodes 10 s to come back, as Python already gave it a few. The first fix refused unless both answered. The tests of one liar failed on that, and rightly:
it let one faulty node stop a client that had named an honest one.

**Cost.** With two nodes named and one down, each step of a change of holders waits. If the only honest node stays away for longer, the liar is believed. Signed bytes can still be sent by a program that does not check.

**Test.** In both clients, `a_holder_who_rekeys_while_the_change_waits_is_not_installed` and `no_account_is_given_a_holder_whom_…`.
Also `one_node_of_two_does_not_hide_a_rekey_while_the_other_restarts` and `an_opening_is_repeated_after_its_wallet_has_rekeyed`.
