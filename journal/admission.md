# When a node says "busy"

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

One fault remains. Lanes carry only so much, so an overload of singly signed transfers queues in them. Accepted transfers then wait up to 22 s, and are offered
again meanwhile. Two rules were tried together on 9,000 lattice transfers/s and 20 validators, and are not built in: in a backlog, shrink the window to what
the last two blocks delivered, and offer nothing again while transfers as old still commit. The p99 of the answered fell from 16.1 to 7.2 s, and receipts rose
from 3,820 to 4,210 a second.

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
