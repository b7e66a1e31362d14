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

In the chosen run the window was back at 8,192 within 4 s of the end of the overload, and 2,000/s
from then on met no "busy" and had a p99 of 823 ms. These runs do not show whether the network keeps
80% of its peak; that takes machines that do nothing else.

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

The window itself is not shared out by client. One client that keeps it full makes that node busy for
the others, who then go to another node.
