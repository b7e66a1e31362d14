# Relaying votes

This describes release 0.2. [broadcast.md](broadcast.md) has what replaced much of it.

**Problem.** Each validator sent each vote to every peer. On 150 machines, sending one message and receiving one cost about
340 µs outside the node's process, half of it for acknowledgements. That is five times an ML-DSA verification. In a calm hybrid
era 45% of the core was busy, and the node itself took 14%. 300 validators made 1.7 blocks a second, and 500 made 0.9.

Unless a figure says otherwise it is from `keyturn-lab predict`, one run each: hybrid votes, one core a machine, four regions,
3,000 transfers/s.

## The design

| Option | Result |
|---|---|
| A grid that all agree on | Not built. Rows must lie within a region, and regions are not on the chain. Nodes with different views would lose votes |
| **Each node asks its own relays**, one near member of each column | Built. Direct is the default of a link, so nobody has to agree, and it needs no protocol version |
| Relays verify before they pass on | Not built. It adds a queue behind the relay's other checks. So a relay is never blamed for a forgery, only replaced |
| Relay batches too | Not built. A batch is unsigned, so a relay could get an honest lane throttled or distrusted |

The first version (`ca0a1be`) relayed only prepare and commit votes, and only from 200 validators on, since the simulator showed
little gain at 150. On 150 real machines it then won clearly:

| p99 of a typical second, ms, on real machines | Direct | Relayed |
|---|---|---|
| Calm | 882 | 855 |
| 15,000 Ed25519 transfers/s | 2,681 | 1,063 |
| 2,000 lattice transfers/s | 2,304 | 1,370 |

So relays are used from 64 validators on. That line is calculated, as the size at which they halve the messages.

## Direct against relayed

Six seconds of load each, on hosts that withhold a fifth of the time that is used. The processor time leaves out the tunnels.

| Calm | Messages sent a block | Decided, ms after due | p99 wait, ms | Node's CPU, ms a block | p99 when 29% lose power, ms |
|---|---|---|---|---|---|
| 150, direct | 358 | 219 | 909 | 70 | [See below](#a-power-cut) |
| 150, relayed | 152 | 183 | 856 | 64 | |
| 300, direct | 696 | 370 | 1,714 | 99 | 3,104 |
| 300, relayed | 222 | 219 | 895 | 90 | 3,326 |
| 500, direct | 1,224 | 636 | 3,967 | 159 | 4,846 |
| 500, relayed | 272 | 298 | 1,042 | 130 | 2,413 |

All keep the pace of two blocks a second but 500 with direct votes, which make one. The last column is nearly all the first five
seconds after the cut, and the chain went on in each run. On 150 real machines, relayed blocks were decided after 170 ms, with 146
messages and a p99 of 825 to 855 ms.

## Where a node's time goes

Milliseconds of processor time a hybrid block, on one of 150 real machines, calm, from its threads' counters.

| Step | Floor (calculated) | Direct, `ca0a1be` | Relayed |
|---|---|---|---|
| Sockets, TLS and the replica | 4 | 21 | 17 |
| Verifying votes | 16 | 19 | 18 |
| Verifying, executing and storing 1,500 transfers | 9 | 22 | 20 |
| Clients, indexes and the signing record | | 8 | 6 |
| The machine outside the node, mostly its tunnel | | 140 | 70 |

The bare exchange, with no TLS, disk or ledger, takes 39 ms in its own process. The node's goal was 49, and it takes 64 to 67.
Of its 18 ms for votes, 12 are ML-DSA, three quarters of which is work on the key that no fast library keeps. Of the 17 ms for
sockets and the replica, 13 remain with classical votes. No function stood out in that thread, so the likely cause is a cold cache at
each wake-up.

## What made 500 validators late

With the first version, 500 made 1.1 blocks a second at a p99 of 3.1 s. A trace of one node showed six causes.

| Cause | Change | Its effect |
|---|---|---|
| A relay sent every 8 ms, however long a phase took. So the slower the network, the more messages | It sends at a third of its column, or after a twelfth of the time to prepare. Votes beyond a quorum wait four times as long | 260 bundles and requests a block became 151, and then 119 |
| The leader wrote a draft and a proposal to 499 peers in turn | Both go through relays, and so do skips | From the proposal's signature to prepare, a median of 76 ms became 56 |
| Every vote up to a quorum was verified in order of arrival | One group at a time, the heaviest first; commits before prepares once they are a quorum | 68.5 ms of checks a block became 58.2, with fewer answers to verify too |
| A lender took its loan back after 55 ms, when a carrier needs 90 to write to all. It then sent a batch of its own, which made everyone later | The margins and the patience follow the number of lanes, and there is one flush | 256 batches a block became 75 |
| A link that was silent for 2 s was pinged, and with relays most are silent | A relayed vote counts as a sign of life | 115 messages a block (calculated); 30 at 150 |
| After a start all asked all for an answer twice a second, and each answer is signed and verified | The period grows by 4 ms for each peer that is asked | Not measured by itself |

The first three were measured together, with more time to settle before the load, and gave 1.5 blocks a second at a p99 of 2.3 s. The fourth was measured together with new
costs, so its gain in time is not known by itself.

On slower hosts (`--steal 60`) a seventh showed. Batches were still on their way when the draft was due, so nodes took the lanes and
the leader for dead, and skipped. That patience now follows the number of lanes too. In the traced node such skips fell from three
in eleven heights to none. The pace stayed at 1.4 blocks a second, since those cores are full. This may be why the real machines
skipped in nine heights of ten.

## What breaks first at 1,000

Empty blocks keep the pace, and are decided after about 370 ms. That leaves no room, and at 3,000 transfers/s the chain made 0.75
blocks a second. The lanes go first: a carrier needs over 100 ms to write one batch to every peer (calculated), lenders lose patience,
and 350 lanes send a batch each. Then come the skips just described, which this run still had. The votes alone take 7 MB each way and
about 110 ms of verifying (calculated), so 1,000 also need batches that go through relays, or a second core.

## A power cut

With 30% gone a quorum needs nearly every live vote, and 30% of the relays die unnoticed. The first version waited until the
certificate was overdue, and then asked the signers. Its worst ten seconds were 1.9 s, against 1.3 to 1.4 with direct votes.

Waiting for votes was not the main cause. A node behind a dead relay took a live leader for dead, and skipped it. With 30% down, a
handful of such skips leave a round with no commit certificate. That came about in three ways, and each has its rule now:

- The leader's last vote had not come. Silence now counts only if the relay of its column has brought that phase.
- The draft had not come, while many lanes were silent. The leader sees those lanes too, and then writes to every peer itself.
- The column had just lost its last relay, and the leader's own votes were still a round trip away.

A relay that brings under half as many votes as the median one is also replaced in mid-phase, by a neighbour that sends all it holds.

| `predict power-cut --seconds 6`, 150 validators: p99, ms | Seed 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Direct | 1,113 | 1,208 | 1,066 | 1,272 | 1,237 | 1,026 | 1,614 |
| Relayed, with stand-ins and the first rule | 1,656 | 1,057 | 1,586 | | | | |
| With the second | 1,455 | 1,028 | 968 | 1,129 | 1,107 | | |
| With the third | 1,111 | | | | | 1,050 | 1,585 |

## Wrong guesses

- That a message costs 45 µs at each end outside the node. It was fitted to totals, with hosts that withheld the core standing in for
  the rest. So the simulator hid the gain of relays at 150. With the measured mean, 125 µs, it then made direct votes far too slow:
  decided at 277 ms, against 199 measured. A burst shares its wake-ups and acknowledgements. It now charges 80.
- That a third of the weight's prepare votes would show a node that it lacks the proposal. In a power cut 70% are alive, 70% of those have
  the proposal, and 70% of their votes get through, which is 34%. One prepare vote now suffices, once the proposal is overdue.
- That the signers should not be asked while votes still trickle in. In three seeds of the power cut it changed the p99 by +21, -35
  and 0 ms, so it was left out.
- That waking less often would help. A nap of 2 ms before each poll made the real machines slower.

**Left.** A relay must be within 10 ms, or within a quarter of the usual round trip. A validator with no such neighbours gets all votes directly.

## What each write before a commit is for

| Write | Why it is on the path |
|---|---|
| The leader's proposal | Otherwise a leader that restarts could propose two blocks. Its draft goes out before that |
| The batches | A prepared block must outlast a power cut of all. They are written on the draft, beside their execution |
| The prepare vote | One prepare a round, across a crash |
| The prepare certificate, with the commit vote | A validator that has voted commit cannot skip that round. If all crash, and a signer stays away, only this copy lets the height go on. The model check finds that dead end without it |
| The block, with its commit certificate | A receipt must outlast a power cut |

None could go. On real machines the thread that writes the first four takes 0.9 ms of processor time a block at 150 validators, the
two copies of the certificate included.
