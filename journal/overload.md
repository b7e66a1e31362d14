# Why an overload collapsed, and why its waits were long

**Problem.** Offered 580,000 payments a second in bulks, four validators once answered 103,000 with idle cores. At twice the saturation, what nodes accepted waited 4 to 5 s
at the p99, against a target of 2.5. [Idle cores](idle-cores.md) blamed passed transfers for the first, and [the fair queue](fair-queue.md) blamed the window for the second.

We had each node print, for each block, its bytes, what still waited, what expired, what it passed and offered again, and both windows. A temporary switch turned each rule below on.
All figures are from one AMD EPYC without IFMA, with pinned cores and blocks of 64 MiB. **They are single runs, and were not audited.** [The record of 0.4](figures-of-0.4.md) has the audited ones.

## The collapse had two causes

Four validators of four cores got dated bulks of 16 for 10 s.

**The load starved its own client.** Offered 650,000 a second, three runs answered 150,000, 57,000 and 110,000, and a fourth 398,000. In the bad ones no batch waited or expired, and the nodes'
admission windows stood open and empty for seconds. To give up on a busy payment took the failover's one lock twice, woke the bulk's payments under it, and then took the log's lock.
Every send needs the first lock too. The load now asks once a bulk, and records a task's rows together.

**A link's ration followed only the last block.** After a late block, all that the nodes held has been answered, so the next block is almost empty. Each link was then read at 4 MB/s, just as
the clients' next burst came, and drafts wait behind batches. In one timeline a leader drafted at 37 ms, the first voter saw a draft at 1,370, and the height took 3 s. The ration now follows the largest recent block,
which fades by an eighth a block. After real load, a peer can so have garbage read quickly for some blocks longer.

Release 0.3 has the same ration. The timed simulator applies it only to a spammer, so it could not show this. No run in this table has the new ration.

| Offered a second | Answered | Longest of the first blocks |
|---|---|---|
| 450,000, before | 398,900 | 1.6 s |
| 450,000, with the load fixed | 462,800, at a p99 of 1.58 s | 0.9 s |
| 650,000, before | 150,000 | Not kept |
| 650,000, with the load fixed | 392,400; and 253,700 with the rules of the next section | 1.0 s; 3.1 s |

## The long waits came from batches that expired

Six validators of one core got 20,000 lattice transfers a second for 20 s, about twice their saturation, with `--give-up-ms 100`. Two such networks ran side by side.
The shortest batch was verified first, so long ones waited until they expired: a fifth of all bytes. Their transfers were sent again three blocks later.

| Rules | Answered a second | p99 of those, s | Expired, MB |
|---|---|---|---|
| Before, twice | 9,673; 9,798 | 4.1; 4.5 | 140; 151 |
| A window of 1.5 s, and not 2 | 10,138 | 5.1 | 178 |
| The oldest first (the host withheld 13 s) | 8,957 | 3.5 | 56 |
| A leader waits 500 ms more for a batch on its last try | 9,785 | 4.6 | 30 |
| Those two, and no passing in a backlog | 9,740 | **1.8** | 0 |
| The three, with the window of 1.5 s | 10,500 | 1.8 | 0 |
| The same, and 0.65 of it in a backlog | 10,791 | 1.7 | 0 |
| The same, and 4 MB on trust in place of 16 | 10,575 | 1.9 | 0 |
| As three rows up, with fair queueing in place of the oldest first | 10,945 | 1.9 | 0 |

No rule helped by itself. Not passing was not run alone on real nodes.

We kept **the oldest first, the leader's wait, and no passing**. Only a batch that a block has really left over counts as old, so a lane cannot get ahead by the height that it claims.
Fair queueing (the commit "Try fair queueing of the verifier in a backlog") was our first choice, since a lane that sends too much then delays only itself. But with it an honest leader named two stuffed batches in the story
`what_liars_put_in_their_lanes_stretches_no_timeout`, and the block took 1,240 ms where 1,214 are allowed. We did not find out why the old order names only one there, so that may be luck.
The window stays as it was, since a smaller one gained little here, and
starved 150 machines before. A committee with relays still passes in a backlog: a lane's share there is smaller than a busy node's clients need, and we could not measure that case.

**The cost.** A lane that sends more valid payments than a block's time verifies now delays the other lanes in the next block. And a leader whose verifier is two blocks behind proposes up to 500 ms later. A faulty lane can bring that about only with valid payments, or with forgeries until the first slice shows them.

## Wrong guesses, and what is left

- Passed transfers and the outflow window were the suspects for the collapse. With either turned off, it was as bad.
- `predict overload --validators 6 --accounts lattice --rate 14000` showed no gain from any order: 4.1 to 4.9 s. It starts at the full rate on an idle network, where each node takes 16 MB on trust.
  With 4 MB on trust and the three rules it gave 2.9 s. **So an overload that hits an idle network still waits over 4 s at first.**
- Blocks in a backlog still alternate between large and small, because each commit opens every window at once.

## Against release 0.3

Three audited runs of each build, in turn, had all of these changes. [The record of 0.4](figures-of-0.4.md) has each run and its command.

- In the overload the p99 was 2.7, 1.7 and 1.9 s, against 3.9, 4.4 and 3.6. But the median rate was 6% below 0.3's, in a range that overlaps. We did not measure the peak, nor an overload of Ed25519 payments.
- At 500,000 a second in bulks, the median was 1.25 times 0.3's. A payment costs 6.4 to 7.1 µs against 4.9 to 5.1: release 0.3 leaves half of its cores idle, since its blocks hold fewer payments.
  Upkeep alone takes 0.8 µs against 0.35. We have no profile that explains the rest, and these runs compare dated accounts of version 5 with version 4.
- Lattice transfers reached 1.13 times. Of a node's 93 µs, verifying takes 70, the consensus thread 13, and the executor, its workers and the signing record 6. The best verifier that we timed takes 43 µs, on another processor.
  With all else free, two cores here would carry 28,500 a second, and the target is 25,100. So hashing and writing signatures once would not reach it alone, and neither was built.
- Each run of this release used to last longer because its audit read at the API's usual 400 Mbit/s. The benchmark now lifts that limit.
