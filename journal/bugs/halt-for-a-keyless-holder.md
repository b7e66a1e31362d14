# Seed 62043466: a halt for a block whose last holder has no keys

**Found by** the simulator, which reported it as a breach of P5. It had not been traced.

**What happens.** A leader proposes a block, signs commit for it, and is wiped. Of the round's other two preparers, one is replaced by its standby, which
gets the vote from its signer but not the block. The other loses its keys, so it cannot prove itself on new links, and peers take nothing of a round from it.
A peer shows the wiped node its commit, so it cannot skip that round. Nobody else has the block, so the prepare certificate cannot form again.

**Verdict.** Only two of four validators have both their keys and their votes, so P5 promises nothing. It is one of [the halts](../forgetting-votes.md#halts-that-have-no-fix)
in which skipping could fork the chain, and it ends when the keys are back. The wiped node now also waits for its operator before it gets that far.
Taking blocks and certificates from guests would end it sooner, since both can be verified. That was not built: it opens a round's repair to strangers.

**Test.** `a_halt_for_a_block_whose_last_holder_has_no_keys_ends_when_they_are_back`. The seed itself takes another course since the rules for restarts changed.

**The judge** had been given an excuse for any round with a preparer that has lost its keys. That was wider than this halt, and did not even cover this seed. It is removed.

**Expected to fail:** `known_limit_a_quorum_goes_on_without_the_last_holder_of_a_prepared_block`.
