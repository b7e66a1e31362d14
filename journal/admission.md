# When a node says "busy"

This describes release 0.2. [broadcast.md](broadcast.md) has what replaced much of it.

## The problem

Past saturation, a late block lets more transfers pile up for the next, which is later still. With no
limit but memory, 8 validators on one core that were offered 14,000 transfers/s fell to one block in
seven seconds, with a gap of 30 s. A fixed limit cannot cure that. One node must take a burst of
thousands, but 150 nodes that each hold thousands make a block of a million.

## The choice

Each node keeps a congestion window on the transfers that it has outstanding. All nodes see the same
blocks, so they need no message to agree that the network is full: a large block that commits late
plays the part of a lost packet. The window is cut from what the node really used, so an idle node's
8,192 falls in a few steps. Small blocks never shrink it, since a dead leader makes them late too.

The check comes before decoding and signatures, so "busy" stays cheap when it is most needed.

## What was tried

Each row is one run of 30 s: 8 validators pinned to one core, and `keyturn load` at 14,000/s, at
least twice what they carry. Rows of one group ran at the same time on different cores. **Other work kept
150 to 650 threads runnable on the machine's 32 cores**, and the load generator fell behind by up to
26 s, so only large differences mean anything.

| Rule | Late after (block times) | Settled/s | Blocks/s | Longest gap |
|---|---|---|---|---|
| Never shrink | | 2,246 | 0.14 | 30.6 s |
| Shrink on two late blocks in a row | 0.8 | 4,665 | 1.63 | 2.6 s |
| | 1.2 | 3,670 | 0.36 | 9.8 s |
| | 1.6 | 4,219 | 0.84 | 6.4 s |
| Shrink on two within six blocks | 0.8 | 3,120 | 0.85 | 9.5 s |
| | 1.0 (chosen) | 4,717 | 1.70 | 3.8 s |
| | 1.2 | 1,927 | 0.18 | 22.4 s |

Every shrinking rule gave a shorter gap than none. The runs do not rank the thresholds or the two
rules. We took 1.0 by argument: up to there the pace holds, and a real network spends about half a
block time on round trips and votes before it executes anything. At 0.8, 16 validators on four cores
were turning away part of 6,000/s while their mean delay was 0.7 to 1.0 block times.

## Holding the peak

Later runs had cores of their own: `keyturn-lab bench capacity` with sixteen validators, 80 ms between
regions, and twice the rate of saturation for 20 s. Builds shared the machine, most of all in the second
row, and each figure is one run.

| Rule | Offered/s | Receipts/s | Longest gap |
|---|---|---|---|
| Grow by a half or a sixteenth; cut from the smaller of the window and what was outstanding | 100,000 | 45,800 | 2.9 s |
| Grow by the root of the block time over the delay, and [wait for a leader that is at work](throughput.md) | 112,000 | 31,000, 32,700 | 1.9, 1.6 s |
| **Also cut from what was outstanding, and grow faster while wary if the window is full** | 116,000 | 63,700, 58,500 | 1.0, 1.6 s |

A trace of each node's window showed the fault. One backlog takes three blocks to drain, and each of them
cut the window again, to a fifth of what the network could carry. It then grew by a sixteenth a block
while the cores were half idle. Cutting from what is outstanding gives the same answer each time.

The same traces showed two more faults. A node with no clients was cut to nothing and never got its share
back, so a cut now starts from a lane's share of the block at least. And the busiest entry node, once it
fell behind its peers, saw blocks commit before they were due and opened its window to the maximum. It then
took that for lateness. In the step where it fell behind, the p99 went from 4.4 s to 2.1 s. On 150 machines
small nodes fell behind too, so now [any node that trails](late-blocks.md) takes nothing.

## Too soon busy

On 150 machines, senders gave up on "busy" while the mean commit came 376 ms after its due time. The likely cause is that single nodes saw commits over
500 ms late now and then. Each row below is one run of `keyturn-lab predict`, so these are predictions.

| Change, by itself | Run | Without | With |
|---|---|---|---|
| Late is 1.5 block times, not 1 | 32 validators, 30,000/s offered | 18,400/s | 22,200/s |
| The same at 2 | The same | 18,400/s | 21,800/s |
| Late is 1.5, and a cut starts from a lane's share of two blocks (chosen) | 48 validators, 24,000/s | 19,500/s | 22,800/s |
| The client uses slow nodes while all others are full (chosen) | 20 validators, 120,000/s in bulks | 55,900/s; normal after 9 s | 64,500/s; 6 s |
| On top of that, a busy node keeps room for what it answered a block (chosen) | The same | 64,500/s; 6 s | 66,600/s; 5 s |
| The client lowers a late node's room, and never shuns it while it works | 48 validators, 3,500 lattice/s | p99 8.0 s | 10.2 s |

## An overload that queues in the lanes

**Problem.** Lanes carry only so much, so an overload queued in them while blocks were not late enough to cut the window. With 150 validators and
5,000 lattice transfers/s, every transfer was taken in the end, some waited 20 s, and waits were not normal 12 s after the load had fallen.

A trace of each lane's queues showed three causes. Each has its rule now.

| Cause | Rule |
|---|---|
| Nothing tied a window to what blocks deliver, and queued transfers were offered again as if lost | **Backlog.** Once its transfers have waited five blocks, a node holds what three blocks answered, and does not offer again what is only queued |
| Clients go wherever there is room. Single idle nodes took 8 MB of what the others had turned away | **Unused window.** After two slow, large blocks in a row, a window is at most twice what is used |
| A few carriers queued 2.4 MB, which took them over ten blocks to send | **Carrier's bound.** A carrier drops what it cannot send in three blocks. By then it is offered again |

These figures are from `keyturn-lab predict overload` with 150 validators, one run each, with 14 or 16 s of overload. The wait is that of the
answered transfers. It includes the time that they heard "busy", which a sender bears for 2 s or more.

| Rules | p99 wait, s | Longest, s | Receipts/s | Normal after, s |
|---|---|---|---|---|
| Lattice, 5,000/s: none | 15.4 | 19.8 | 3,540 | Over 12 |
| Backlog | 14.1 | 15.6 | 3,720 | 7 |
| Backlog, and a carrier's bound of a block and a half | 11.0 | 18.5 | 3,920 | 8 |
| Backlog and unused window | 6.5 | 10.9 | 3,700 | 5 |
| **All three**, two seeds | 7.6, 7.6 | 11.9, 14.7 | 3,790, 3,670 | 5, 5 |
| Ed25519, 45,000/s: none | 8.5 | 16.8 | 31,900 | 5 |
| Backlog | 7.7 | 15.0 | 32,000 | 4 |
| **All three** | 6.9 | 17.4 | 31,300 | 5 |

The carrier's bound gained nothing in the one run that has it on top of both others. It stays because earlier forms of the second rule gave 7 s in one run and
15 s in the next without it, and 9 s in both runs with it.

The last two rules changed no figure at 20,000 Ed25519 or 2,000 lattice transfers/s, or in a power cut. At 50,000/s in bulks the p99 went from 1,709 to 1,779 ms.

On 16 real nodes with a core each, at twice their saturation, only the backlog rule was run, once:

| | Receipts/s | p99 of the answered, s | Normal after, s |
|---|---|---|---|
| Ed25519, 52,900/s: without, with | 16,800; 23,500 | 56; 12.5 | Never; 8 |
| Lattice, 13,800/s: without, with | 7,420; 7,710 | 12.8; 6.9 | Over 15; 12 |

**What did not work.**

- A backlog after three blocks, not five, gave 7.6 s by itself. But restarts then look like overload: in `predict waves` with 24 validators and lattice
  accounts, the worst p99 of four seeds went from 2.1 to 4.0 s. With the three rules it is 2.0 s.
- Asking for three such blocks in a row gave 12.5 s, and keeping the lower threshold once a backlog was seen gave 12.2 s.
- Judging a block as slow by its delay after the due time gave 11 and 14 s. The likely cause is that a node which is late itself sets its due time later, and
  sees no delay. The gap between commits is the same for all.

**What is left.** A few accepted transfers still wait 12 to 17 s. In small committees the rules buy receipts and not waits: with 7 validators and
9,000 lattice transfers/s, receipts rose from 3,570 to 4,180 a second, and the p99 from 8.2 to 11.3 s. On the 16 real nodes, an overload of bulks kept only
0.68 of the peak, and was not over after 15 s; that host was noisy.

## Wrong guesses

- **Take a request whole if there is any room.** It seemed fair to large requests. But a node with a
  window of 77 had 938 transfers outstanding, so the request size was the real floor. Now only
  what fits is taken.
- **Overload shows as late blocks in a row.** A very late block takes everything outstanding, and the
  next few are empty and quick. The window grew from 1,571 to 5,301 in such a lull, and the next giant
  block followed. Now a late block is remembered for six.
- **An expired transfer can be refused from the ledger alone.** The ledger forgets a reference after the
  window, and then calls a settled transfer expired. The desk asks the index first.
- **Close the connection on an oversized upload.** The client saw a broken pipe in place of the 413.
  The node now answers at once and discards the rest.

## Memory is a separate limit

A client that never reads its answers holds no place in the window, but does hold memory. So each
request and each unwritten byte is charged to its connection, and past 96 MiB the connection that
holds most is closed. Refusing newcomers would have let one stalled client lock out all others. With
500 uploads stalled just short of 4 MiB and then 3,500 stalled request heads, a node of 20 MB peaked
at 176 MB and kept committing.

## Sharing the window

One client that kept the window full made the node busy for all others. A fixed quota for each would
turn away a bank's burst at an idle node, and taking transfers back from the greedy one would make
"busy" untrue, since they may be in a batch already. So anyone may fill the window, and a client with
less than an equal share may go beyond it, up to twice its size. The greedy one then gets nothing until
it is down to its share. A client is an address, since connections cost nothing. Clients behind one proxy
therefore count as one, and whoever has many addresses gets many shares.
