# Fewer remedies for late blocks

**Problem.** On one core, the rebuilt path missed three targets: the main job's p99 (939 ms against 850), that of blocks of 250 ms (936 against 620), and the worst ten seconds of 500 validators (20.8 s against 2.5).

**Method.** We read the timelines of [those runs of f36c8013](where-the-time-goes.md) a block at a time, and traced one validator of 500 in the simulator.

## What the timelines showed

| Run | What happened | Cause | Change |
|---|---|---|---|
| The main job | One block of 132 held almost nothing, so 1,375 payments waited a block longer. That made the worst ten seconds | Its leader had just returned, and took 96 ms from building to drafting. We infer that its 35 ms for verifying had run out | A leader verifies for at least 100 ms |
| Blocks of 250 ms | After one late block, lanes cut 65 to 85 ms after each block was due, for several blocks | A lane that had cut late took its next cut to have gone already | A cut for a new height always leaves. A lane cuts anew only while the leader still waits |
| 500 validators | In the stall of 15 s, all 352 nodes had given up relays, and asked signers for their votes | A node looked for silent relays some time after its own vote. If few others had voted, all relays seemed silent. And a busy stand-in counted as dead after one short wait | It looks once half of its own column has voted. It keeps waiting for stand-ins while those of most columns have yet to answer |
| 500, simulated | The voter that a quorum waited for got 340 requests for its vote, and answered each with its last commit too | All ask the same signer at the same time | They wait 1.5 ms longer for each member. The commit goes only to a peer that may lack it |
| The same | A slow node read up to 1,000 pings a second | Each peer asked again every 500 ms | Once in 1.5 s |
| 500 validators | About 27 nodes asked for certificates in most blocks of a later round | We infer that a proposal's 60 ms of grace ended while the skips were still being verified | A node asks only once no vote has counted for a while |

Each of the first five has a story that fails without it, but for the leader's time and the commit. The changes were not measured one by one on machines.

The first five changes then ran on 150 machines, as fbf9ce82, on slower hosts. With lattice accounts the p99 was 5,045 ms, beside 6,100 for f36c8013 on the same hosts.
The main job had 1,070 and blocks of 250 ms had 1,515, with no older build beside them. **So machines have yet to show a gain.** That build gave a leader of heavy blocks up to 75 ms more too, which it no longer has.

## Wrong guesses

- **That messages and wake-ups explain the main job.** With the wave down its blocks were stored 213 ms after they were due, which gives a p99 of about 850, as the prototype has. The rest is single slow blocks.
  A profile of 48 processes was flat: no function of the links or the replica took over 1% of a node. Three packets in ten were bare acknowledgements.
- **That a fifth of the payments missed a block of 250 ms.** While blocks are in arrears, the counter also takes for missed what came after the lane's cut.
- **That a leader could always verify for 200 ms.** A lane's forgeries then outlasted its timeout, and two stories failed.

## Two wrong clocks

In a bare quorum with two wrong clocks, the three right ones are too few to refuse a date. Each such leader then cost the wait for a lost message, and 299 blocks took 205 s where 165 are allowed.
A voter that is linked to a quorum, in which other clocks weigh under a third, can be convinced only by the prepares that its leader passes on. So it now waits only for that hop.
Twice the time to prepare still took 168 s, and one and a half times passes. Refusing at once was not tried, since a voter with a wrong clock and a lost link sees the same.

## What was removed

The last commit with all of these is f36c8013. "No story" means that the simulator's stories passed with the rule off.

| Removed | Why |
|---|---|
| Late voters write to everyone | On machines the p99 was 901 ms without it and 936 with it. It gives the slowest node the most to send |
| A relay sends at 256 KiB of batches | No story, and no gain of its own was ever measured |
| A node that has caught up follows three leaders | No story. It takes its due time from the last proposal |
| A pace of its own for calls after a healed partition | They are spread like those of a start |
| A timer of its own for the certificates behind a proposal | One rule now says when a node is left out |
| The mesh writes to far peers first | No story. The replica orders the peers of a committee with relays |
| A queue of links for votes among the data | Votes have their own connections. On a link without one, a vote moves that link to the front |
| The bounds on a start's first calls and on a leader's showings of prepares | Each rule bounds itself, and the first bound crowded 499 handshakes into a second |
| The switches for arrears, early pulls and cores | Arrears keep quick blocks at 3.97 a second against 3.44. Without early pulls a return's p99 was 2,912 ms against 2,183. Cores were not compared |

A silent relay still sits out three blocks, since the story in which no relay delivers fails without that. Heavy blocks keep their own ticks. With those at every load, a payment of a very far lane waited 26 blocks, and we did not find out why.

Two rules of relays stay on weak evidence: sending the last live member's item at once, and hurrying while a quorum is tight. In one prediction each, of 150 validators through a power cut, the median block was decided after
201 ms with both, 201 without the first and 204 without the second. Machines have never run without them, so they now have a test of their mechanism.

## What stands in the way

- **The main job has no slack.** A p99 of 850 ms needs every block stored within about 215 ms, which is the median with a wave down.
- **Blocks of 250 ms** need that of every block too, and one slow host in a quorum adds 100 ms and more.
- **Among 500, a quorum needed 97% of those that voted,** so the slowest hosts set the pace. Blocks then took about 800 ms with hardly a remedy at work.
- A leader still reads a vouch from each lane just before it drafts, and writes its proposal to everyone.
