# Signatures wait out a backlog

**Found by** seed 218407, which fails with "the calm does not bring every node back". Blocks commit throughout, and nothing is lost.

**Cause.** Beside three lying machines, four of the five honest validators reported a backlog at nearly every block, and each took about one block in ten by sync, without its senders' signatures.
A node in a backlog puts those off for 45 s. Each node had all signatures again about once a minute, but the judge wants all nodes whole at one time, and that did not happen in 180 s.

**Still open.** No fix was tried. A node could ask for signed bodies when it is only a block behind, which costs bandwidth just when it is short.
Or the judge could hold each node by itself to a limit. The seed fails until one of them is done.

**Expected to fail:** `known_limit_a_validator_in_a_lasting_backlog_soon_gets_the_signatures_that_it_left_out` measures 46 s, and asks for 30.
