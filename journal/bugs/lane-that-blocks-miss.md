# Blocks kept missing the lane of a far or badly linked validator

**Found by** a tester of links. One validator of 33 lost its links to seven members of its column. It voted and was ready, but 23 of its 123 payments waited 17 to 32 blocks.
A story had shown the same for a validator that is 750 ms away, whose changes of keys never reached a block.

**Cause.** A batch lives for two blocks, and a lane whose batch had expired only sent the same transfers by the same way again. A far lane's batches are always too old on arrival.
A lane that lacks links is pulled from, and so distrusted, and relays never bring its batches to half of the weight. After five blocks the node handed its payments back, and refused all for ten more.

**Fix.** For 32 blocks after one of its batches has expired, a lane also passes a copy of each new batch to one peer, in turn. That is the message which followers use, so earlier releases carry it too.
In a backlog or on tight links the copy has only the first transfer, which is enough to show the node that it is heard. A leader leaves out a batch of its own whose transfers have all had their outcomes.

| Story | Blocks that 30 payments waited before | After |
|---|---|---|
| Seven lost links | Up to 5, and over 25 twice | 4 for the first, and then 1 |
| 750 ms away | Over 25 from the third on | 5 once, and else 2 |

It also mended [the far lane on a thin link](after-a-burst.md), which now regains its rate with all of 64 seeds.

| Option | Why not |
|---|---|
| Send directly to all after an expiry | On paper: it needs links that are gone, and a far lane stays too late |
| Pass the transfers and keep no copy | On paper: a liar would cost three blocks each time, and a far node would take its slow passes for lost ones |
| No leader names a batch of repeats | On paper: a peer's copy would then expire, and that peer would begin to send copies too |

**What failed.** With copies alone, the lane named its spent batches whenever it led, and the nodes that lacked them pulled 44 batches in place of 27.

**Cost.** Such a lane's transfers are sent and verified twice.

**Tests.** `a_lane_that_lacks_links_to_most_of_its_column_gets_its_payments_in`, `a_lane_that_is_over_a_block_time_away_gets_its_payments_in`,
`a_lane_whose_batches_reach_nobody_gets_its_control_messages_in` and `a_validator_that_is_over_a_block_time_away_gets_its_keys_registered` failed before.
