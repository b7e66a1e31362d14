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

## Still open

Nobody passes a proposal across the failed link, so each round that one of its ends leads must time out, and timeouts grow. In seed 67000652 only one of three validators could lead, and messages took 120 ms.
Every block came in round 2, after 4 to 12 s. That is within P5's 30 s, but it fails the seeds' check of the pace, as about one fresh seed in 5,000 may. No fix was tried.
The third validator could hand the proposal to a peer that skips it at once. `known_limit_one_failed_link_in_a_bare_quorum_costs_no_timeout` shows the timeouts.
