# A burst's harm outlasted it

**Found by** a tester of [the fix for one thin link](one-thin-link.md), which had caused the first case. The figures are of real processes.

| Case | Before | After |
|---|---|---|
| A follower is 300 ms from its peers | It settled 20 of 40 transfers a second, for good | All, and its backlog drained |
| A validator's uplink has 6 Mbit/s | It settled 27 of 40 a second, with its link half idle | All, with its link full until the backlog was gone |
| One validator has 5 Mbit/s, and another dies after a burst of 12 s | No block for 63 to 77 s | 23 and 36 s in two runs, so **partly open** |

**The follower** took a lag of two blocks for a sign of a full link, though distance alone caused it, and so halved its window with every block.
It now allows for the two round trips that sync takes. A way that has just grown longer is not measured yet, and other causes of lasting loss set the same trap. So after 16 blocks with the least window and no queue, losses narrow it no more.

**The lane** sent all its room as one batch just after each block. That batch missed its block or expired as a whole, and the link idled meanwhile.
A narrow window is now spread over the ticks of two blocks. It also halves only once for the batches that were under way together.

**The halt.** Lanes went on queueing batches for a peer that the chain had left behind, and its answers by sync waited behind them.
A lane now sends no transfers to a peer that is two blocks behind and whose queue has not been empty for two block times.

**What stays open.** The validator must still fetch what it has missed, so a long enough burst always gives a long halt. Some bytes are also still wasted, as the simulator's traces show:
sync asks again for bodies whose answers wait behind the last batches, and a pull is repeated while its batches are arriving. Relays do not spare such a peer.

**The floor.** A validator cannot vote on a state that it lacks, and gets there by the transfers that it missed. In the story, 1.36 MB of them come each second. Three connections of 1.7 Mbit/s bring them
during the burst, and two after it. So from a burst of 18 s on, even perfect fetching takes over 30 s. Only holding the whole chain to its thinnest link would avoid that, and one liar could then set its rate.

| Burst | 7 s | 8 s | 15 s | 20 s | 30 s |
|---|---|---|---|---|---|
| The least gap | 11 | 13 | 25 | 34 | 51 |
| The simulated gap | 19 | 22 | 39 | 51 | 75 |

Two other seeds gave 47 and 50 s after the burst of 15 s. In the traces, the waste is batches that come too late in the first 5 s, a few bodies and the last block's batches that come twice,
and connections that idle while a request for headers waits behind bodies. Three attempts on it failed:

- Not repeating a pull while its batches arrive, and more patience for a first request. With the story's seed each made most gaps longer.
- Waiting five times as long as the last answer took, in place of twice. It gained 3 s on average over three seeds, and nothing in several runs, and would let a peer that drips its answers hold up more.

**An uplink of 1 Mbit/s** has no such floor, since one transfer's copies take under 0.1 s. Its pause is the first window, which goes before the node knows its links and expires on the way.
First windows of 2, 1 and 0.5 MB gave pauses of 22, 9.5 and 23 s, so the one that passed did so by chance. Sending no batch while every link has a queue gave 23 s.
Taking expired batches back out of the links' queues was not tried. `known_limit_a_validator_on_a_very_thin_uplink_keeps_settling_after_a_burst` shows the pause.

**Cost.** Sync wastes more than batches that all arrive in order. In the simulator, if the lost validator had no clients, the gap after a burst of 6 s rose from 14 s to 22 or more, and after one of 9 s from 20 s to over 30.
If it had clients, bursts of 4 to 9 s now give 20 to 28 s, where five of six gave over 30. Real processes gave 15 s after a burst of 7 s, before and after.

**What failed.**

- Halving only once did nothing by itself: 18 transfers a second in the simulator, against 22 before. Spreading the window over one block gave 36, and over two gave 44.
- Slower growth while batches are late made no steady difference.
- Counting those 16 blocks at any window left the follower on a thin uplink behind for a sixth of the time. With 120, the far one stayed stuck for a minute, which only the real processes showed.
- Not asking one peer twice for the same bodies only moved the copies to other peers.

**Three stories had held only by their seed.** These are the figures of seeds 1 to 12:

| The story's claim | Seed 1 | All seeds | Now |
|---|---|---|---|
| The gap after a burst of 7 or 8 s is under 30 s | 21 and 23 s | 21 to 44 s, and over 30 in most | It is expected to fail. The mean of six runs, 35 s, is held to 28 s above the least gap |
| The gap after a burst of 15 or 20 s is under twice the least | 37 and 49 s | Up to 55 and 68 s, against limits of 51 and 68 | The mean of six runs of 20 s, 61 s, is held to that limit |
| A far lane settles 38 of 40 transfers a second again | 47 | 18, 20, 25 and 33 in four runs. The cause was not traced | It is expected to fail, and four runs of twelve must pass. The near lane gave 39 to 44 |

The first two also measured between the blocks' due times. So they saw no gap at all in a quarter of the runs, where the halt came after the last block was due. They now measure between commits.

**Tests.** `a_follower_that_is_behind_by_distance_alone_passes_all_its_load`, two in `outflow.rs`, and the stories in `thin_links.rs`. Of those, `known_limit_a_thin_validator_that_a_burst_left_behind_returns_in_time_when_another_is_lost` is expected to fail as well.

**Later.** The far lane regains its rate with every seed since [lanes send copies](lane-that-blocks-miss.md). Under version 5, whose bodies come without signatures, bursts of 7 to 20 s give gaps of 4 to 14 s with six seeds.
Version 4 gives 25 to 40 s after bursts of 7 and 8 s, and stays open.

## When every link is thin

A story sent 3,500 lattice transfers in 5 s to ten validators on links of 5 Mbit/s, and required half to settle within 30 s more. Its one seed left 1,648 unanswered, and after unrelated changes 2,146.
Nineteen other networks left 268 to 1,233 before those changes, and 339 to 1,219 after. So that network was always at the limit, and the story now holds the sum of six. Its old claim became a known limit.

The first guess blamed clients. They resend 8,388 transfers in that run, which is more than one link carries in its whole length. But once nodes that fall behind fetched no signatures during the backlog, the old claim held for all of 16 seeds, and it is an ordinary test again.
