# The migration run on separate machines

**Problem.** One machine cannot run 150 validators at their real speed: they all want a core in the same 100 ms, and 32
cores gave a p99 of 1.7 to 2.5 s with no waves. So the design was tuned on 50 validators, and on 150 with every time
stretched threefold. The question was what separate machines would add.

## The runs

All are 600 s of the run that [the performance page](../docs/performance.md) describes, on one-core machines.

| Build | Validators | p99 | Classical, hybrid, lattice | Worst ten seconds | Longest gap |
|---|---|---|---|---|---|
| `b904237` | 139, all that could be had | 867 | not kept | 1,552 | 1,013 |
| `d10aaf0` | 150 | 892 | 873, 1,053, 857 | 2,191 | 1,694 |
| `d10aaf0` | 150 | 899 | 848, 1,013, 891 | 1,890 | 958 |
| `eeccb5a`, with the changes below | 150 | 930 | 910, 980, 903 | 1,533 | 1,029 |
| `07e7e28`, with [quicker restarts](restarts.md) and [no feedback from late blocks](late-blocks.md) | 150 | 883 | 858, 941, 875 | 1,471 | 1,137 |
| `a1b7fbd`, which skips a leader that fell silent with many | 150 | 898 | 868, 958, 896 | 1,267 | 892 |
| `af16733`, which spreads a wave's return | 150 | 893 | 861, 935, 880 | 1,222 | 890 |
| `fa0db80` | 150 | 854 | 836, 903, 846 | 2,423 | 1,969 |

The stretched model had predicted a p99 of 890 ms, a worst ten seconds of 1,150 and a gap of 720. It was right about the
first and too kind about the others.

## What the model missed

In the model a wave falls silent in one instant. On the machines, the partition that comes before the power cut takes
one to two seconds to reach them all. Meanwhile some peers get a dying validator's batch or proposal and some do not,
and with 30% gone every remaining vote is needed. Logs from the machines showed two pulls in a row and leaders skipped one
by one. The simulator, given such a creeping partition of 6 of 20 validators over 288 seeds, showed the long gap too:

| Change | Longest gap, ms: median, 90th and 99th percentile over seeds |
|---|---|
| None | 948, 2,321, 3,860 |
| Skip a leader at once if it has been silent for more than a height | 947, 2,321, 3,860 |
| And give a proposal less time once a peer has skipped its round | 902, 1,050, 2,667 |
| And pull a block and its missing batches together, after the usual grace | 904, 1,242, 2,682 |
| **The same, after 15 ms** | 903, 1,144, 2,434 |

The second change is the one that counts. A half-sent proposal had left neither side a quorum, and the side that held
it waited for the whole round. The first change stays because of a height on the machines at which four dead leaders
cost 125 ms each. The single pull does not show above the noise here, though it did where the partition cut each node's
sending only (90th percentile 1,310 to 1,131 ms). The client also leaves a node one block sooner if that node answers
but delivers nothing.

## What stands in the way

- **The hybrid p99 against the classical.** It is 1.08 to 1.10 times as long, at the edge of the target. The hybrid era lies
  wholly within the waves, and has four to the classical era's two or three. Its p99 allows two seconds of slow traffic, and
  each silent wave uses up a good part of that. With no waves the ratio is 1.03.
- **A wave that falls silent in mid-vote.** It took [a fourth run](half-certified.md) to meet one.
- **A restart within 5 s.** [The start is now quicker](restarts.md#voting-again-sooner), and the median meets the target on
  quiet hosts. The slowest of 44 takes 7 to 11 s, and most of a start is the snapshot's load into memory that the host must find.
- **A p99 of 825 ms.** Calm seconds have 810 to 850 ms, of which 80 are the client's way to another region and back.
- **30,000 transfers/s.** [Three feedback loops](late-blocks.md) held it at 12,000. Now the core is full.
- **300 validators.** They ran only two to a one-core machine, and made 1.1 blocks a second. Each block cost a validator
  112 ms, so two and their tunnel should just have fitted. But a node timed out at 8% of the heights, and pulled twice a block.

## When a wave returns

The nodes that stayed up get 44 handshakes and serve 6 to 8 MB each within half a second, which delays two or three blocks.
A returning node now spreads its dials, and asks for only two ranges of bodies at once while it loads (`af16733`). That made
slow waits at a return somewhat fewer, and seemed to cost a restart half a second. Both effects are within what hosts vary by.

## Wrong guesses

- Two later faults showed only when the baseline was run beside the new code, with a wave straight after the last. The
  longest gap was 1.0 to 2.1 s against the baseline's 0.7 to 0.9. A restarted node kept its first guess of the delay for
  four blocks, and so waited 770 ms for a silent leader. And a failed pull went to the next validator by id, which in a
  wave is dead too: one node held a block up for 1.4 s.
- The first runs started a wave every 50 s, as restarts had taken 3 to 5 s on one machine. Some took over 10 s, so a wave
  could begin before the last one voted again. The third run leaves 53 s.
- The short proposal of [thin-links.md](thin-links.md) was thought to cost little, since lost batches are rare. They are
  rare except in the one moment that makes the tail.
- Two runs were spoiled by reusing a network. One was judged on a chain that also held an aborted load, and failed with 65,289
  unexpected transfers, about as many as that load had sent. A run on a fresh chain passed. In the other, all nodes were wiped
  and given the same genesis and keys again, not quite at once. One node then got no further than 559 headers, and called its
  peers' bodies wrong. It had most likely taken those from a peer that still ran the old chain. Each run needs a new genesis.
