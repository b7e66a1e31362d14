# Four stories held only by their seed

**Found by** changes that shifted the simulator's draws. Each story was then run with many seeds.

| Story | Seeds that passed | What was wrong | Now |
|---|---|---|---|
| `a_validator_that_talks_but_sends_no_votes_does_not_count_as_voting` | 18 of 24 | The system. In a halt, a peer whose batches kept coming was never asked for its height, so the status called it behind when it was not | A stalled node also pings the peers that seem behind. All 24 pass |
| `a_node_that_had_to_pull_from_many_lanes_at_once_blames_none` | 5 of 24 | The test. It ran in the first blocks, in which a node blames nobody, and it took any leader's being told of one old batch for distrust | It starts later, asks that most leaders be told, and runs 12 seeds |
| `a_lane_that_keeps_reaching_only_some_causes_few_pulls` | 4 of 12 | The test. Its limit of 25 was below the 28 pulls that the rules need if that lane leads five times | The limit follows the lane's turns, and 12 seeds run. Three of those would have failed it before [lanes sent copies](lane-that-blocks-miss.md) |
| `validators_on_thin_links_add_little_to_the_wait` | 4 of 8 | The system, in its speed. The 99th percentile is 816 to 1,083 ms, against a limit of 890 | The story is unchanged, and `known_limit_validators_on_thin_links_always_add_little_to_the_wait` runs more seeds |

The pulls' earlier total of 60 is missed with some seeds, by up to five, and is kept as an expected failure.
The story of a new link shares the second one's measure. One old batch had one leader told in 3 of 11 seeds, so it allows one and no more.

The story of ten late validators is of the same kind. With one seed of twelve, two nodes time out on a late leader, which costs no round.
`validators_whose_messages_come_late_cost_no_timeout` holds its first seed to none, and `known_limit_validators_whose_messages_come_late_never_cost_a_timeout` runs more.
A longer timeout for leaders that are known to be late would end that, and would give every liar that time too.

## Three more, when batches and the store got threads

Each was run with the new threads on and off, and failed as often either way.

| Story | Seeds that failed: off; on | Now |
|---|---|---|
| `a_lane_that_keeps_reaching_only_some_causes_few_pulls` | 3 of 60; 2 of 60 | It runs 24 seeds. Their mean is allowed one round of pulls less than each run was, and each run one more |
| `a_standby_whose_signer_has_signed_at_only_two_heights_waits_for_new_ones` | 6 of 24; 7 of 24 | A standby that is still catching up when its height comes never shows that it waits. Eight seeds run, and the story now also looks at the heights at which it signs |
| `known_limit_a_leader_that_always_proposes_just_within_the_timeout_is_passed_over` | 14 of 24; 14 of 24 | A delay of up to 200 ms was not always within the timeout. It is a steady 120 ms |
