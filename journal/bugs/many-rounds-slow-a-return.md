# After a height of hundreds of rounds, a quorum was slow to go on

**Found by** a tester of the core, which cut each live leader off at its turn, beside many absent seats.

**How it showed.** After 400 rounds and a restart of all, a live quorum committed nothing for about 30 s. So it did if it needed a validator that had missed those rounds.

**Cause.** A node repeated its votes oldest first, and a peer checks 64 at a time and drops the rest. So the one vote that counted came last. And an answer held four certificates, however small they were.

**Fix.** The last 32 votes go first. An answer holds up to 32 certificates, with no more signatures than four have among 150 validators.

**What is left.** A validator still needs every skip certificate of the height. Among 150 validators it gets 13 a second.

**Tests.** `a_validator_that_missed_hundreds_of_rounds_soon_helps_to_commit` and `the_last_of_many_votes_go_first_and_a_few_keep_their_order`. The first story passed without the fix, since the simulator's checks take no time and so drop no vote. It now loses those votes by a rule.
