# One budget for all lanes

**Problem.** On 150 machines of four cores, an overload kept the chain's rate, but accepted payments waited 8 s. Each node took 16 MB on trust, and judged an overload by its own waits, so a node with longer ways lost its credit first.
Of credit transfers, which all enter in one region, 16 to 33% were passed and declined. [The credit](credit.md) had also grown [a remedy for each fault](cliff.md).

**The budget was built and removed again.** It is in the commit "Share one budget among the lanes, and pass only to peers with room". The changes to passing and to the far lane stay.

All figures here are of `keyturn-lab predict`, one run each. [On 150 machines](where-the-time-goes.md#returns-by-sync-fewer-remedies-and-smaller-credit-transfers) the budget gained nothing either.

## The rule

| Part | Rule |
|---|---|
| The budget | It is what all nodes together may hold. At each block it shrinks by the factor by which the chain's wait exceeds 1.75 s, or grows by the fourth root of what is left |
| Its bounds | At least what blocks have taken in 1.75 s. At most half as much again, or the prior: one full block, and work for a third of the cores |
| A node's credit | Its part of what all lanes have sent, which it sees at each tick. At least its weight's share |
| Bursts | What is spare, over the root of the number of lanes. That is nothing in an overload |
| A lane that does not keep up | The same rule, on the wait of what it has not sent, gives a second budget that caps its credit |
| Pacing | For one wait after the lanes have held three quarters of the budget |

That replaced the two states of pressure and their five ways in and out, the two rates, the second credit, the case of a halt, and the cap by a narrow window. The switch `paced` is gone, since pacing had [gained 18%](cliff.md#figures) where links are the limit.

| Lattice accounts, seed 1 | Receipts a second: before; now | Held, p99 in s: before; now | Normal after, s |
|---|---|---|---|
| `overload --validators 6 --rate 12000 --seconds 28` | 5,256; 5,021 | 3.3; 3.3 | 4; 4 |
| `overload --validators 6 --rate 14000 --seconds 8` | 3,814; 4,602 | 3.7; 3.1 | 4; 3 |

**So the rule is simpler, and in these runs little better.** Seeds differ by more: seed 2 of the first row has 5,905 and 2.7 s.

**It lost on thin links.** With ten validators on 5 Mbit/s and 24 seeds, 44 to 1,591 payments of a burst of 3,500 stayed unanswered, against 442 to 1,336 before. So `on_thin_links_half_of_a_burst_always_settles_within_half_a_minute` failed, with 1,847 to 1,971.
We did not find the cause. Neither a cap by the narrow window nor pacing a slow lane mended it, and the two together broke the far lane again.

**What stands in the way of 2.5 s.** The wait that we report counts from when a payment was due. The client serves its oldest first, so in a lasting overload each accepted payment has first waited there for nearly all of its sender's patience.
That is 2 s in these runs and 5 s on the machines, and no rule in a node can shorten it. Serving the newest first would, but it starves old payments, so we did not build it.

### What failed

These were tried on an earlier form. The second column is `overload --validators 36 --rate 5000 --mbit-s 150 --cores 2 --seconds 24`, whose links carry far less than the prior. The old credit had 2,957 a second and 3.4 s there.

| | Receipts a second; held, p99 in s | |
|---|---|---|
| Growing and shrinking by the square root, and pacing only right after a full block | 2,591; 7.2 | The budget swung by a factor of two, and pacing stopped just before each burst |
| Shrinking by the square root | 3,059; 5.9 | It took four slow blocks to come down from the prior |
| Shrinking by the whole factor, with a quarter on top in place of a half | 3,670; 3.3 | We kept the whole factor |
| Cutting the budget to what is held, at a late block | 3,144; 2.6 | It looked best, but only since a slow start had shrunk the prior. One dead leader would have done that to a calm network |

With only its weight's share on trust, a light node of an idle network refused most of a burst that the chain had room for. Hence the row on bursts, so the sum on trust is nine blocks with 150 lanes, where it was 37.

## Passing

A busy node passed to the near peer with the quietest lane. Where a whole region is busy, that peer's lane was full too, and all nodes chose the same one.
A pass now skips a lane that is seen to be full. Loads count in coarse steps, with distance as one step, and each node tries equal peers in its own order. A pass that may miss the cut is made only for what exceeds a lane's share of a block.

The first column stands for credit transfers: `power-cut --near --accounts lattice --rate 6500 --cores 4 --seconds 8 --crowded 15`. The second is [the gateways' run](cliff.md#gateways-nodes-passed-to-each-other). Lists are by seed, and the last two rows ran beside the budget.

| A lane keeps in a tick | Missed a block; sent again, % | Gateways: missed a block, % |
|---|---|---|
| Before: twice its near peers' mean | 29; 19 | 0.6 |
| The same, up to a whole batch | 35; 14 | |
| Twice the committee's mean | 23, 21, 18; 5, 9, 7 | 3.1, 0.3 |
| **Twice its near peers' mean, up to what its link sends in 25 ms** | 26, 19, 26; 17, 13, 13 | 0.6, 0.6 |

We had guessed that such lanes should not pass at all. But a long cut takes 75 ms to leave, and delays the whole block. Passing more is better for credit transfers, and costs the gateways up to 3% of misses, so this is a trade-off that machines should settle.
The p99 of the first run says nothing: it is 1.6 to 2.5 s with either of the last two rows, by which leader dies.

## The far lane

[That lane](credit.md#a-far-lane-on-a-thin-link) loses a batch about every tenth block by its distance alone, while it uses a fifth of its window. Each loss cut the ceiling to half of what was under way, which is half of what the load needs, and it grew back by an eighth a block.
A loss now leaves at least what the links have carried in one wait, or half the window if that is less. Of 66 seeds, three settled under 38 a second just before this change, the worst 31.1. With it none settles under 40.0. Both figures are beside the budget. Without that, all 66 reach 38 too.
