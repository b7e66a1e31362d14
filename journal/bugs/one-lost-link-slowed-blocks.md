# One lost link made each block slower than the last

**Found by** a tester of the known issues. With one of four validators down and the link between two others cut, blocks came to take up to 22 s.

**Cause.** A node that lacks a certificate waits for the typical time to one before it asks. That wait was then measured as part of the next typical time.

**Fix.** A voter whose links are no quorum can form no certificate, and so asks as soon as a peer's vote shows that there is one.

| Option | Why not |
|---|---|
| Take no measure from a certificate that came whole | On paper: a node whose estimate is too short would always ask first, and never learn better. On a thin link each answer is costly |

**A wrong guess.** I expected a block a second, and wrote that into the new story. It gave 55 a minute, since a round that either end of the cut link leads is still lost. The story asks for 45. Before the fix it gave 9.

**What is left.** A needed validator that keeps its link but sends its votes to only some peers was not tried.

**Test.** `blocks_keep_their_pace_in_a_bare_quorum_with_one_failed_link`.

## Far apart

**Found by** seeds 1233, 5745 and 67000652, about one in 4,000. Messages took 120 ms, blocks took 4 to 12 s, and the last four took over 30 s.

**Causes.** The traces show three waits, and each timeout made the next longer.

| Wait | Fix |
|---|---|
| A. One end of the link leads, and the other skips it at once. The leader and the third validator then sit out a timeout | A leader whose links are no quorum skips its own fast round, and does not propose. Peers skip a leader that has done so |
| B. The third validator forms a certificate. An end asks for it only when it sees a later vote, and there is none if that end leads next | Such an end also asks once it has skipped or expects a commit |
| C. An end hears of a block, and waits for commit votes that cannot come before it syncs | It syncs at once |

The time of four blocks, over 60 blocks with the weights 7, 1, 6 and 5 (the story's seed 1):

| Fixes | None | A | B | C | A, B | A, C | B, C | All |
|---|---|---|---|---|---|---|---|---|
| Median | 23.8 s | 11.6 s | 20.2 s | 21.7 s | 9.2 s | 9.6 s | 18.0 s | 7.0 s |
| Longest | 25.9 s | 12.6 s | 23.5 s | 26.1 s | 10.4 s | 11.9 s | 21.1 s | 9.5 s |
| Timeouts | 131 | 76 | 121 | 129 | 52 | 76 | 113 | 40 |

With equal weights the median fell from 9.9 to 4.9 s.

| Weighed and not built | Why not |
|---|---|
| The third validator hands the proposal on | The other end has skipped by then, so the round can prepare but never commit |
| Skip once skips and absent validators together weigh a third | With 30% down it would change each round that a few skip early. The fixes above begin only at a node whose links are no quorum |

**Test.** `blocks_keep_their_pace_beside_a_failed_link_far_apart`.

## Still open

An end learns of a block two round trips late, so the third validator can time out before that end has skipped its round. `known_limit_one_failed_link_in_a_bare_quorum_costs_no_timeout` counts 24 timeouts a minute, where it counted 35.

Seed 206370 still fails the pace. The third validator and one end have wrong clocks, though they weigh under a third. The other end prepares none of that validator's blocks in a fast round, so heights take seven rounds.
`known_limit_blocks_keep_their_pace_far_apart_with_a_lost_link_and_two_wrong_clocks` takes 33 s for four blocks.
