# A lost key took force though its node had declined it

**Found by** a tester of validators' keys, in two ways.

**How it showed.** A validator lost its rotated key after the cut-off, and its node declined. The key took over all the same, and the validator needed a proposal to vote again.
Another lost its first ML-DSA key, and registered a second after the cut-off. The switch seated the lost one.

**Cause.** The candidate is fixed at the cut-off, and takes over as it is once a quorum has accepted.

**Fix.** In [version 6](../version-6.md) the epoch's last block amends it. A member that has declined, or is silent and has registered over a key of the candidate, keeps its working keys. Of a scheme that the suite adds, it gets its latest key.

| Option | Why not |
|---|---|
| Fail the candidate if a rotating member declines | One faulty validator could then stop all rotations, by rotating and declining in every epoch |
| Seat only shown keys at a change of suite | The next cut-off would seat the lost key as a late one |
| Erase a declining member's key of the added scheme | A node also declines for lost links, and would then miss the switch with a sound key |

**What is left.** A validator that loses its only key of an added scheme, and registers no other before the switch, has no vote either way. It needs new keys by a proposal.

**Tests.** `a_member_that_declines_its_rotation_keeps_its_key_and_holds_up_no_other` and `a_key_that_is_registered_after_the_cut_off_takes_the_place_of_a_lost_one`, whose stories fail on version 5.
The simulator tells both with whole nodes, whose votes are then needed.
