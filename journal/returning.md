# Where a return's seconds go

**Problem.** On 150 machines of four cores, a wave of 44 that was down for 40 s voted again after 5.6 s at the median under 12,000 lattice payments a second. In bulks at 200,000 it took 12 s, and 41 s for the last, and the others' p99 was 2.3 times as high meanwhile.
The targets are 4 s and 8 s for the last, and in bulks 14 and 18 s.

## The account

A start now logs its steps in the line `has its state`. These are medians in seconds, of one run each. The earlier build is dd3b99fd, without link-time optimisation, and the later is 28cc2975, with it.
The later one also [settles faster](ledger-cost.md) and had quieter hosts, so **the columns do not show what this entry's changes gain by themselves**.

| 12,000 a second, 200,000 accounts | Before | After | The slowest, after |
|---|---|---|---|
| Until the store and the record are open | 0.5 | 0.4 | 1.6 |
| The snapshot and its increment | 1.0 | 0.35 | 1.7 |
| Its own blocks | 2.3 for these four | 0.2 | 0.7 |
| Waiting for missed blocks | | 0.45 | 0.9 |
| Redoing them | | 1.05 | 3.9 |
| Hashing the state, and the log's new entries | | 0.4 | 0.8 |
| The claim, until the first vote | 1.5 | 1.25 | 14.4 |
| **All: half; the last** | **5.6; 16.8** | **4.0; 21.8** | |

A second run of the later build gave 5.7 and 11.0 s. Release 0.4.1 took 6.2 and 11.7 s on those hosts.

| In bulks: seconds from the start until | Before | After |
|---|---|---|
| A peer's snapshot is chosen | About 2 | 1.7 |
| It is there, at the link's rate | About 4.5 | 3.6 |
| The later blocks are redone | About 9 | 8.8 |
| **It votes: half; the last** | **12.0; 40.6** | **10.0; 16.6** |

The later wave had about 35 blocks to redo after its snapshot, and the earlier one 15. Release 0.4.1 took 35.5 and 40.4 s.

**The last ones are last because their hosts withhold cores.** At 12,000 a second the three slowest lost 1.9 to 2.1 of their four, and the median node 0.1. Each step of a block waits for all of its threads, so half of the cores gives much less than half of the speed.
The slowest had its state after 5.6 s, and then gained too little on the chain for 14 s.

## Why the others slowed down

| Cause, as the timelines showed it | Change |
|---|---|
| Live nodes took the returning ones as relays in the first block in which those voted. Half of the nodes had that block's batches after 536 ms, where 90 was usual | A validator counts as late until it has voted promptly twice |
| After its snapshot a node fetched the 55 bodies before it as fast as it could, at twice the load. With their indexing that filled three cores, and several validators fell behind again | Under load a voter fetches old bodies at the pace of [old signatures](lean-bodies.md). They come later, by calculation within 8 minutes |
| A claiming node asked every peer for a signed answer at every height, and twice at its first state | It asks again only if its claim has waited for ten blocks, or the chain stalls. In `predict waves --validators 60 --seconds 50`, seeds 1 and 2, such messages fell from 2.5 and 2.7 a validator and block to 1.1, and the time until a vote stayed |
| Not seen, but read: a server decoded and hashed all of a lean body for each piece | Only the first piece does |

In bulks, the slowest block of a return was decided after 1,344 ms at the median node, and is now after 579. It is 330 to 550 while the wave is down. **The p99 against its limit of 1.2 times was not worked out.**

## The load

| Change | What it gains by itself |
|---|---|
| All cores read, check and decode a snapshot and its increment. One used to read the lattice keys behind an increment | 10 million accounts load in 1.9 s, and took 3.4 |
| Four cores read the node's own blocks | 2.0 to 2.3 s for 150,000 openings of lattice accounts, and 2.8 to 3.0 before |
| A start on a chain in use waits up to 0.5 s for its first headers, since only a load can redo | With the first change, 5.1 s until the vote became 4.2, in one pair of runs of `bench rejoin --rate 12000 --accounts 200000 --workers 4 --round-trip-ms 80` |
| A start leaves its load for a peer's snapshot, and keeps [its references](recent-references.md) | Not measured. The runs above had few |

The first two are of `scripts/bench-state.py restart 10000000`, after `open 10000000 --lattice 150000`, on eight cores with a cold cache and a busy disk. Each has two or three runs a build, taken in turn.

In bulks, 32 of the 44 still ended their load after 0.2 s, with headers and no body. The likely cause is that they had no linked peer for a moment, and 7718f406 waits then too. Its message says that those began their snapshots 0.7 s later.
**That is wrong:** the medians were 1.7 and 1.65 s. The fix matters where no snapshot is taken, since such a node replays its blocks one by one.

## A large state missed both targets

[A later entry](large-state.md) has the remedies.

| 10 million accounts | 0.4.1 | Now | 100 million, if it grows in step |
|---|---|---|---|
| The snapshot | 7 s for these three | 1.9 | 19 s, at this disk's 650 MB/s |
| Its own blocks | | 2.1 | Up to 36 million payments or openings |
| Hashing the tree | | 0.6 to 1.1 | 6 to 11 s |
| A lone validator's wait for a stall | 3 | 3 | 3 s |
| **Until it votes** | **10.0 s** | **7.7 to 8.6 s**, for the two builds nearest to this one | |
| Peak memory | 2.4 GB | 2.4 GB | 20.9 GB, as measured on 0.4.1 |

The full size was not run. **Snapshots are too far apart for 20 s:** their spacing grows with the state, and counts an opening as one payment, though redoing it takes ten times as long and writes its keys again. That spacing must be the same on all nodes, so it needs a rule of version 7.
The memory needs [a lower tree and smaller records](narrow-pages.md#memory).

## What failed

| Option | Result |
|---|---|
| Pull no batches before the first vote, and let sync bring those blocks (51d1fd57) | The simulator's waves voted after 3.8 to 4.3 s, in place of 3.4 to 3.7 |
| Hash a large state while it is read, and read further ahead (d8958ad3) | The load took 0.25 s longer, the last step no less, and the peak of memory rose by 8% |

## A validator with no seat is a follower

**Problem.** On one core at 3,000 lattice payments a second, a wave's return doubled the others' p99. These are means of one run of f36c8013 on 150 machines, by the seconds since the wave's start.

| | Wave down | 0 to 4 s: it loads | 4 to 10 s: it claims | 10 to 16 s: it has seats |
|---|---|---|---|---|
| A live node sends, MB/s | 11.7 | 12.6 | 19.0 | 16.3 |
| Its messages a second | 310 | 430 | 770 | 690 |
| Its core is busy, without what its host withholds | 57% | 68% | 76% | 72% |
| A returning node receives, MB/s | | 2.3 | 16.6 | 14.9 |
| Of the 44, those that prepare a block | | 0 | 0 to 20 | 5 to 26 |
| Those that pull for it | | 0 | 5 to 42 | 20 to 42 |
| A block is decided, ms after due | 230 to 430 | 310 to 700 | 450 to 810 | 250 to 960 |

**Most of the cost came after the load, from nodes that could not use what they got.** A node with a state took every vote and all batches, but had missed some of the open block's. It pulled those, or waited 400 ms and then asked any peer for the header and the body.
So it trailed by a block for ten seconds, took many payments twice, and relayed for nobody. Its claim took four blocks. On four cores, one such node stored a block 1,063 ms after it had seen its certificate.
The handshakes and the missed bodies are the smaller part: the live nodes' data thread had 3 ms more work for each returning peer in the first two seconds, and serving took at most 2.5% of a core.

| Change | Why |
|---|---|
| Until it has its seat, a validator asks its peers for `Feed::Heights`: a presence after each block, and no batch or vote | A lean body and a certificate take a tenth of the bytes, and no payment is verified |
| It turns to sync at once, and asks a near peer for the header | In a trace of the simulator, a block is then stored 60 to 130 ms after the request |
| It takes relays with its seat, and they leave out what the last block has used | That was half a block, which it also verified |
| The mesh no longer withholds votes from a node that loads | The request does that now |
| A vote connection may begin with a long message | One that came with the peer's tag closed the link, at least 27 times in this run |
| A link that proves new keys changes only its own route | Each worked all routes out anew. That function was the largest in the data thread's profile |

The build fbf9ce82 has all of these but the fourth, and other changes of the path too, so **the table does not show what each gains by itself**. Each cell is one run.
The hosts of the second visit were so slow that lattice accounts overloaded the chain while the wave was down.

| | Lattice, f36c8013 | Lattice, fbf9ce82, the same hosts | Main job, f36c8013, quicker hosts | Main job, fbf9ce82 |
|---|---|---|---|---|
| From its state to its seat, s: half; the last | 3.4; 6.0 | 2.2; 3.6 | 1.1; 2.8 | 1.1; 1.7 |
| From its start, s | 9.1; 14.4 | 8.8; 15.7 | 4.0; 7.7 | 4.8; 8.2 |
| The p99 while the wave is down; returns, ms | 2,689; 6,756 | 3,148; 5,677 | 880; 1,220 | 1,084; 1,054 |
| Their ratio, whose limit is 1.2 | 2.51 | **1.80** | 1.39 | 0.97 |
| In the 18 s after the start, a live node sends: MB; messages | 260; 8,994 | 257; 7,946 | | |
| A returning node receives, MB | 211 | 186 | | |

**With lattice accounts the limit is still missed, and the median return is no shorter.** The load took longer in both runs of the new build, for a cause that was not told apart from the hosts.
A seat is also not a vote that counts: the median node's first prepare came 1.3 s after its seat in the main job, and 7 s after it with lattice accounts, as on the earlier build.

Those runs had twice as many vote connections refused for a link that had just closed, which pointed to second links. Calls wait in a loading node's queue, and two kinds were not given up: a peer's, if the node had first linked with keys from before an activation,
and the call to an announced address beside that to its listed name. Both now are. What that gains has not been measured.

**The first version let a copy starve its original.** Peers keep one feed for each validator, so a copy's request stopped the votes to the process that had the seat. That fell silent, and the copy claimed. A story of twins found it.
A peer now ignores the request of a validator that has voted in the last four blocks, and a node that gets a presence in place of votes asks again.

**Pulling no batches [had lost before](#what-failed).** That try still took every vote, and learned of a block only from the votes on the next.

## A wiped validator

`keyturn-lab bench rejoin --wipe --hybrid --bulk 256 --dated --workers 4 --round-trip-ms 80 --mtu 60000 --rate 100000 --accounts 20000 --window-blocks 120 --warm-seconds 60 --down-seconds 1`, one run each on eight cores.
**That window is a tenth of the usual one.** A full one takes ten minutes of load and 32 GB of bodies, which this machine had no room for.

| | 0.4.1 | f36c8013 |
|---|---|---|
| Until it votes, s | 11.8 | 5.6 |
| Received, MB | 421 | 245 |
| Processor time, s | 7.5 | 5.1 |

The rest of a full window is 1.08 GB of references, which do not pack. They add 9 s of a link of 1 Gbit/s to both builds, so by calculation **the gain falls to about 1.5 times**, and twice is out of reach while a node needs them all before it votes.

## What is left

| The main job on one core, f36c8013: a wave's median, s | Measured | Limit | What stands between |
|---|---|---|---|
| Until the store and the record are open | 0.09 | | |
| The snapshot of a million accounts | 1.48 | 0.6, on a core of its own | Fresh pages. 106 handshakes and the missed bodies take half of the core |
| Its own and the missed blocks | 0.84 | 0.3, at 2 µs a payment | The same |
| Hashing the state | 0.37 | | |
| The claim, until it has its seat | 1.14 | 0.5: half a block until a cut, and that block's rounds | It trailed the chain |

- With lattice accounts, 4.3 of the 7.0 s went to its own blocks. Those held the openings of all 100,000 accounts, since no snapshot had fallen due after them.
- **The claim could leave 0.4 s sooner,** beside the hashing of the state. The core would have to take answers before it has a state, which changes rule S5 and the model check. That was not built.
- From its seat until its votes are prompt, a returned node takes batches and relays none. That adds two fifths to what the others send.
- The last to return are on hosts that withhold over half of their cores. One that took 27 s at 10,000 credit transfers a second got 0.8 of its four, and fetched no faster than the others. It had taken 190 MB of bodies before it chose a snapshot.
- Redone bodies are read back for the index, which takes half a core for some seconds after the first vote.
