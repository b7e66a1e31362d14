# An equivocation is not reported if its second vote comes late

**Found by** a tester of the core. Two copies of a validator both proposed at 11 to 28 heights, one of them 300 ms later, and no honest node reported it.

**Cause.** `consider` drops a vote for a height that is committed or committing, with no look for a conflict.

**Open.** No fix has been tried. An idea: hold such a vote against those of the previous height, and verify the pair if they conflict.

**Test,** expected to fail: `known_limit_an_equivocation_is_reported_though_its_second_vote_comes_after_the_commit`.
