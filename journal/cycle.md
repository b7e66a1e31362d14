# From one certificate to the next

**Problem.** On 150 machines at 12,000 lattice payments a second, blocks came 1.55 times a second with a wave down, and 1.65 with all up. The machines were half idle.

**Method.** Each node's timeline, put on one clock and read a block at a time. The runs are those of [dd3b99fd and ffb91da8](where-the-time-goes.md#the-rebuilt-path).

## Where the cycle went

| What the timelines showed | Cause | Change |
|---|---|---|
| The leader drafted 150 ms after the last certificate, though blocks were late | Each late block made the next one due a hop later, so that lanes could cut anew. No quick block ever made up for that | **Arrears** |
| A tenth of the nodes held the block to be due 50 to 200 ms later than the rest, and cut as late | Each counted from when it had applied the last block | Lateness counts from the certificate |
| With all up, the leader drafted at 160 ms in most blocks | One late lane of 150 earned the whole wait, which went by what the block costs one core | That cost is divided by the cores |
| In every other block, half of the nodes had the batches only after 300 to 500 ms. The last came from one column, in all regions | That column had a lane which relayed for 10 to 14 peers. It sent up to 670 Mbit/s, and its own cut waited behind that | **Crowded relays** shed subscribers |
| At every 32nd height all nodes changed relays, and the next blocks took up to 1.4 s | Each change brings some batches twice | No new deal while blocks are heavy |
| After a slow lane's batch, 30 to 80 nodes replaced a relay | A stand-in that happened to have it first | Only the second time within four heights |
| A round ended 64 to 73 ms after its deciding vote was signed, where the wire needs 41 | Each relay gathered for up to 33 ms, and hurried only once it had a quorum, which lay in the other relays | **Stragglers** write to all, and relays hurry sooner |

### Arrears

Lanes tick on a fixed schedule, and a late block does not move it. The next leader drafts at the certificate, from cuts that have had longer to arrive and be verified. So that block is quicker, and the chain catches up.
The leader's wait for lanes thereby leaves the cycle too.

- It holds up to a third of a block. Beyond that the schedule slips, and from two thirds on a late block is followed by a new cut, as before. The first form owed a third however late a block was.
  With blocks of 1.15 s, payments then waited a block longer, and a busy node's credit ran out.
- The two fade into each other, since nodes that fell on both sides of a threshold would disagree by half a block.
- A committee with no relays and light blocks still cuts anew. There a cut is cheap, and [lying lanes](bugs/empty-cut-ahead.md) would delay more payments without it.

[An earlier try](broadcast.md#the-silent-waves) at this gained about as often as it lost. It had no bound, and its lanes counted from their own commits.

### Crowded relays

Subscribers deal the relays among themselves, each by its own view, and the first stand-in to answer keeps whoever called it. Only a relay knows how many it has. So it sends `Crowded` to those beyond its places,
and serves them until they have left. They try another member of the column, or take it directly, which spreads its bytes over all its lanes. A relay of 0.4.1 says nothing, and a subscriber of 0.4.1 is not told.

### Stragglers

While a quorum needs four fifths of the live weight, a validator that votes after half of the weight writes to everyone. And a relay sends at once if what it lacks for a quorum could all be waiting in relays.
With all up that second rule cost nine more messages a block in a committee of 64, so it has the same condition.

A relay also divides its gathering by its cores, and sends as soon as it has 256 KiB of batches. At 64 KiB it sent a tenth more messages of batches.

## When a wave dies

| What a trace of the simulator showed | Change |
|---|---|
| A dead leader was skipped after 1.3 to 2.4 s, since its timeout allows three times what the waiting batches cost | Nodes call it shortly before the plain timeout. Its vote thread answers whatever it has to do, so one that does not gets no time for work |
| A node waited 600 ms for one slow relay, or 150 ms for the marks of far lanes, while its neighbours had prepared | **Early pulls:** once its batches have stopped coming for 30 ms, it may pull half as many as there are preparers. The lane is blamed only if its own copy never comes |
| A node whose relay died after the prepare votes learned of the commit only by sync, 480 ms late. One stray skip had made it take that phase for complete | Skips of a prepared round no longer count there |
| In the 42 blocks after a kill, nine had a dead leader. With no idle time left, each skip took 140 ms | Once a node has skipped a leader that sent nothing, the next leader's draft is built and executed while the skips travel |
| A dead relay was given 300 ms | The cost in that wait is divided by the cores |

The first form of that drafting proposed its block in a round that a lost certificate had opened with no skips. The core's assertion caught it, in one seed of 150.

A lane whose batch had missed a block told only the first two leaders of the next, until its cut. If both were skipped, a late lane's payments lost that block too, in two seeds of fourteen. It now tells each round's next leader at once.

## On one core

With a wave down, a column's last seven items never made a third of its nominal length, so they always waited for the relay's timer. A relay now sends as soon as it has all that its live members owe.
And blocks of 250 ms have one tick while they are light, since the early one met the votes of the block before.

| Predicted with 29% down: median ms | Prepare round | Commit round | Due to decided | Messages of batches a block |
|---|---|---|---|---|
| Blocks of 500 ms: before; after | 65; 60 | 70; 66 | 202; 192 | 77; 79 |
| The same with one tick, which was not taken | 60 | 67 | 196 | 43 |
| Blocks of 250 ms: before; after | 68; 61 | 78; 71 | 216; 205 | 111; 58 |

## What it gains

### Predictions

These are single predictions of `power-cut` with 150 validators. The cut meets different leaders in each, and clients that leave dead entry nodes make most of the tail, so they show little.

| | Blocks a second: before; after | Longest gap, ms | p99, ms |
|---|---|---|---|
| 10,000 lattice payments a second, four cores, a tenth of the hosts crowded | 1.12; 1.12 to 1.25 | 1,733; 1,077 to 1,347 | 5,351; 4,584 to 4,899 |
| The same without early pulls | 1.00 | 1,555 | 6,942 |
| 3,000 lattice payments a second, one core | 1.75; 1.88 | 918; 980 | 1,805; 1,579 |

### On 150 machines

Each column is one run of 12,000 lattice payments a second on four cores, while a wave is down. The later two are of 28cc2975, which has all of the above but the drafting during skips, the stray skip and the changes for one core.
It also has less work between draft and vote, and **its hosts withheld 2% of the cores where the earlier ones took more.** So the first column against the second does not say what this entry gains.

| The median block; the slowest tenth, ms | ffb91da8 | 28cc2975 | The same with `arrears = false` |
|---|---|---|---|
| The leader drafts, after due | 50; 164 | 85; 113 | 84; 118 |
| From there until the median node prepares | 81; 141 | 60; 82 | 57; 77 |
| From there until it sends commit | 235; 455 | 78; 148 | 71; 120 |
| From there until it has the certificate | 134; 169 | 57; 124 | 59; 92 |
| Has the certificate, after due | 533; 826 | 274; 440 | 272; 355 |
| The most subscribers of any relay, in the median block | 13 | 8 | 8 |
| The whole run: p99; its worst ten seconds | | 1,372; 1,617 | 1,288; 1,630 |

- Relays are now even, which no host explains.
- **Arrears gained nothing here,** since nearly every block was on time. They are meant for crowded hosts and for blocks of 250 ms, and machines have yet to show either.
- The other changes were not compared one by one. [Later runs](fewer-remedies.md#what-was-removed) kept arrears and early pulls, and removed the stragglers' direct votes.

## What stands in the way

- **The block after a kill makes the worst ten seconds.** Its leader drafted at 167 ms, the median node had the batches at 423, and 90 of 106 nodes changed a relay and pulled. It was decided at 744.
  The batches that came last were mostly of four lanes that had died while they wrote them. A leader of heavy blocks now leaves out the transfers of lanes whose links have closed, which machines have yet to try. A silent power loss closes no link, and still costs those pulls.
- The leader still waits about 85 ms for heavy cuts. They leave 85 ms before the block is due, and take that much longer through relays.
- On one core a round of votes is predicted to take 60 to 70 ms, and the leader reads 149 vouches just as its block is due. So blocks of 250 ms are decided after about 205 ms, which leaves no room for a p99 of 620.
- Blocks that are light by their cost can still be large. Through gateways some relays kept 14 subscribers, though none sent over 152 Mbit/s.
