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

## What is left

- **The claim is a third of a return,** and half of it on one core. It could run beside the redo only if the core took answers before it had a state, which changes rule S5.
- On one core, handshakes and the votes that a returning node takes directly still cost the live nodes. That was not measured again.
- Redone bodies are read back for the index, which takes half a core for some seconds after the first vote.
