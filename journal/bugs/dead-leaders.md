# A row of dead leaders halts a live quorum

**Found by** a tester of the core. Three validators of weight 30 ran, and 40 of weight 1 were down. After one of the three was restarted for 2 s,
three more blocks took 170 s.

**Cause.** From the seventh round of a height all validators lead in turn, and each got a full timeout, even with no link to anyone. Each timeout also
made the next longer by half, so k dead seats in a row cost about k²/4 timeouts. A third of the weight can be nearly all the seats. The seeded runs have
at most ten validators, and could not show it.

**Fix.** In those rounds a node skips at once a leader that has no link, says that it does not vote, or has not been seen to vote at this height. That
counts as no timeout. The rule guesses no delay: by the seventh round every live validator has voted, its vote arrives in the end, and from then on it
gets its full time. Liars gain nothing, since they can only make themselves look absent. The same restart now costs 4 s.

**Weighed and dropped.**
- Using the fast rounds' rule. It guesses that a leader is silent from recent delays, and progress may not rest on such a guess.
- Going by the link alone. A validator whose disk hangs answers pings and never votes.
- Letting timeouts grow only once a third of the weight has failed to lead. That would also make a row of *lying* seats linear, but with 150 equal validators
  a timeout that is really too short would take 50 rounds for each step. So liars that vote and then do not lead still cost growing timeouts.

**Test.** `a_long_row_of_dead_leaders_costs_no_timeouts_after_a_disturbance`, with validators that were killed, lost power, or are linked and send no votes.
