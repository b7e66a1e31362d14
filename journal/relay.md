# Relaying votes

**Problem.** Each validator sent each vote to every peer. On 150 machines a phase took 40 ms of network and 29 ms of
processor, and a message cost the machine more than the signatures in it. 300 validators made 1.7 blocks a second.

All figures below are from `keyturn-lab predict`, one run each: hybrid votes, one core a machine, four regions, 3,000
transfers/s. Two designs were not compared on separate machines. With relays, 500 one-core machines whose hosts withheld a median of
18% of the core made 0.9 classical blocks a second at 3,000 transfers/s, and even nearly empty blocks took 330 to 600 ms.

## Options

| Option | Result |
|---|---|
| A grid that all agree on | Not built. Rows must lie within a region, and regions are not on the chain. Nodes with different views would lose votes |
| **Each node asks its own relays**, one near member of each column | Built. Direct is the default of a link, so nobody has to agree, and it needs no protocol version |
| Relays verify before they pass on | Not built. It adds a queue behind the relay's other checks. So a relay is never blamed for a forgery, only replaced |
| Relay skips too | Not built. A lone skip never gets a certificate, so each would set off the fallback |

| Calm | Vote messages sent a block | Decided, ms after due | Blocks/s | p99 wait, ms | Node's CPU, ms a block |
|---|---|---|---|---|---|
| 150, direct | 298 | 231 | 1.88 | 937 | 76 |
| 150, relayed | 108 | 227 | 1.88 | 918 | 71 |
| 300, direct | 593 | 465 | 1.62 | 1,864 | 131 |
| 300, relayed | 216 | 363 | 1.88 | 1,464 | 114 |
| 500, direct | 1,036 | 837 | 0.5 | 7,143 | 248 |
| 500, relayed | 389 | 606 | 0.5 | 5,764 | 204 |

The runs lasted 6 to 8 s, in which 1.88 blocks a second is the full pace. The relayed counts include a few other small
messages. The CPU leaves out the machines' tunnels. At 500 the load began before the network had settled, so those rows
show little but that neither way holds the pace: even nearly empty blocks were decided 440 to 490 ms after they were due.

| How long a relay gathers, at 150 | 8 ms | 16 ms | 25 ms |
|---|---|---|---|
| Its messages a block | 66 | 45 | 35 |
| Decided, ms after due | 227 | 233 | 253 |

| 150, with waves of 30% down, the last by a power cut | Worst ten-second p99, ms | Longest gap, ms |
|---|---|---|
| Direct, two runs | 1,276 and 1,436 | 818 and 695 |
| Relayed, at first | 2,714 | 1,983 |
| Relayed, with both changes below, two runs | 1,905 and 1,882 | 799 and 1,103 |

With 30% gone a quorum needs nearly every live vote, and 30% of the relays die unnoticed. Two changes, measured only together:

- A peer that is asked for its own votes also sends its last commit. Most had opened the next height by then, and the
  askers stayed behind for 700 ms.
- A column whose relay fell silent goes without one for a height. The dead relay had still voted, and was chosen again.

In the first run a live leader was also skipped, probably since its votes had been with dead relays. Why the tail is still
longer than with direct votes was not found.

**Choice.** Relays from 200 validators on. At 150 they save little and lengthen the tail of a power cut. The line between
150 and 300 is a guess, and waves were not run at 300 or 500.

**Wrong guess.** That a third of the messages would be about half the cost. A hybrid vote is 3.4 KB, and every node still reads
every vote and sends as many bytes as before. At 500, a phase has about 32 ms of bytes and 23 ms of verifying (calculated),
whatever the messages. What is left is to send or verify fewer votes: only the heaviest signers, or prepare votes that the link authenticates.

**Left.** When all start at once, each asks all the others again every 500 ms until they vote, and each answer is signed
and verified. At 500 that is probably why the network settles so slowly.

## What a vote costs a node

Counting a vote takes no pass over the committee. Each wake-up used to scan all votes for one that rests on a missing
certificate; the vote set now keeps the highest round and the rounds with commits. Finding a member by its id is one
look-up. In a profile of the simulator at 300, that search had been the largest item of the product's own code, at 4%.

## What each write before a commit is for

| Write | Why it is on the path |
|---|---|
| The leader's proposal | Otherwise a leader that restarts could propose two blocks. Its draft goes out before that |
| The batches | A prepared block must outlast a power cut of all. They are written on the draft, beside their execution |
| The prepare vote | One prepare a round, across a crash |
| The prepare certificate, with the commit vote | A validator that has voted commit cannot skip that round. If all crash, and a signer stays away, only this copy lets the height go on. The model check finds that dead end without it |
| The block, with its commit certificate | A receipt must outlast a power cut |

None could go. The certificate shares the commit vote's sync. By the simulator's disk it adds about 2 ms at 150 validators
and 6 ms at 500 (calculated). It is copied twice in memory on the way, which was left as it is.
