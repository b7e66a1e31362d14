# One lost link kept a wiped validator out while blocks committed

A tester of consensus showed it on real processes: the node followed 80 blocks and never claimed its seat.

**Cause.** A claim to a stranger's seat took answers of other voters that weigh a quorum. Of four validators, that is all three others.

**Fix.** Safety does not rest on that rule, which only keeps a copy from unseating a running validator. So after ten blocks, voters that are a quorum with the claimant are enough. They would have shown a running copy's votes in that time. In a halt those blocks never pass, so a left machine makes no claim there.

**Test.** `a_wiped_validator_gets_its_seat_though_one_peer_is_out_of_its_reach`. Before version 5 the same quorum is what makes a restart safe, and it stays. `known_limit_before_version_5_a_wiped_validator_votes_though_one_peer_is_out_of_its_reach` shows that.
