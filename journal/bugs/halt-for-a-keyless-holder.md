# Seed 62043466: a halt for a block whose last holder has no keys

**Found by** the simulator, which reported it as a breach of P5. It had not been traced.

**What happens.** A leader proposes a block, signs commit for it, and is wiped. Of the round's other two preparers, one is replaced by its standby, which
gets the vote from its signer but not the block. The other loses its keys, so it cannot prove itself on new links, and peers take nothing of a round from it.
A peer shows the wiped node its commit, so it cannot skip that round. Nobody else has the block, so the prepare certificate cannot form again.

**A wrong verdict.** We first counted this among the halts that protect the chain. But nothing needs to be skipped: the certificate and the block exist, and both can be verified. A tester of the known limits then showed the halt with a keyed quorum.

**Fix.** In a stall, a voter also asks its guests for certificates, blocks and batches. It takes only a certificate that it lacks, and what it awaits by its hash. The holder's side is unchanged, since it already answered validators.

**Cost.** In a halt, a stranger can have false certificates verified, within a guest's rate and until its link is closed for that. A guest's single votes still do not count, so this does not help if no certificate is left.

**Test.** `a_quorum_takes_a_prepared_block_from_its_last_holder_though_that_has_no_keys`.

**The judge** had been given an excuse for any round with a preparer that has lost its keys. That was wider than this halt, and did not even cover this seed. It is removed.
