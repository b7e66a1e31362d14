# The national run

**Problem.** The migration run should hold with 12,000 singly signed lattice payments a second, or 65,000 through 40 gateways, on 150 validators of four cores.
Protocol version 5 had never run on more than 32 real validators, and its bytes were about to be frozen.

## The question for 150 machines

One machine carries 32 validators at 3,000 lattice payments a second, a nineteenth of the run's work. There, in emulated regions, `762926fd` lost nothing through three waves and both activations.
But its p99 was 3.2 s, and 3.8 s in the era in which the first wave returned. All validators share the cores, so that may be the machine's doing. Only separate machines can say:

1. Does a rule or limit of version 5 bind when 44 validators claim their seats at once, and 106 accept a handover, beside blocks of 21 MB?
2. What fills first at 12,000 a second with 30% of the weight down or returning: a core, a disk, or the link of a relay or of the busiest entry node?

Columns, relays and the number of votes all follow the committee's size, so fewer than 150 machines would answer another question. The run is cut to 200 s and three waves.

## The first run

The nodes were those of `762926fd`, on AMD EPYC machines in four regions 80 ms apart, with links of 1 Gbit/s and blocks of 64 MiB. Three clients of eight cores in one region paid between 100,000 lasting lattice accounts, which took 22 s to open.
Waves went down at 20, 80 and 140 s, each for 40 s. The third was frozen, cut off and then killed, so it lost no unsynced write.

All 2.4 million payments settled, none was lost, and the audit at depth `transfers` passed. **The median wait was 1.8 s, the p99 40.5 s, the worst ten seconds 41.9 s, and the longest gap 4.6 s.**
Hybrid activated during the first wave. The chain had lost so much time that lattice activated only after the load.

| Of the median validator, unless said | Calm | First wave, classical | Second wave, hybrid | Third wave, hybrid |
|---|---|---|---|---|
| Seconds | 4 to 18 | 30 to 42 | 90 to 118 | 150 to 176 |
| Blocks a second | 1.71 | 1.67 | 1.21 | 1.12 |
| Payments a second | 12,200 | 11,500 | 10,750 | 11,000 |
| From due to commit, ms | 440 | 480 | 720 | 760 |
| Busy cores of four | 1.9 | 1.8 | 1.75 | 1.8 |
| Cores that the host withheld: median; 90th percentile; most | 0.2; 1.0; 1.9 | 0.2; 0.7; 2.0 | 0.2; 1.0; 1.8 | 0.2; 0.8; 1.8 |
| Mbit/s sent: the same | 345; 510; 930 | 341; 497; 642 | 316; 541; 905 | 368; 552; 845 |
| Admission's window, transfers | 219 | 873 | 219 | 219 |

- **No rule of version 5 bound.** Every restarted validator got its seat, and the handover was accepted with a wave down.
- **Admission's window capped the rate.** It stood at its floor from the first seconds. 106 nodes that each hold 219 transfers for 2 s carry 11,600 a second, which is about what was served. The rest waited at the clients.
- **Even the calm missed,** with a p99 of 1.4 to 2.1 s in each two seconds. No core was full: a payment cost 75 µs in the verifiers and 19 µs on the consensus thread.
  The busiest relays sent more than twice the median, and a tenth of the hosts withheld a core or more. With 30% down a quorum needs those machines too. This run could not split the delay between the two causes.
- **A wave voted again after 7.7, 7.0 and 7.2 s** at the median, and its slowest after 19, 49 and 30 s. On the sixth of the hosts that withheld most, the median was 12 s, and on the quietest it was still 6.9.
  The slowest node reached the tip ten times, and fell behind again before its claim applied.
- **The longest gap was partly the script's doing.** Waves keep to the clock, and the third began while two validators of the second did not vote yet.
- **The load was not the limit.** No client used more than 3.6 cores or 310 Mbit/s in those stretches, and no payment left more than 75 ms late.

## Wrong guesses

- **That a block's limit on control messages would bind.** A full block still takes each validator's first message, so claims and acceptances fit at any size of committee.
- **That pruning would keep a disk under 8 GB.** A node keeps all signatures since the older of two full snapshots. With this state one is due every 2 million payments or so, which makes 8 to 16 GB (calculated).
- **That 25 s were enough to give a step to all machines.** The first try missed its start, and was begun again on wiped nodes.
- **That a timed load through gateways began on time.** Its first row left at once, since the time elapsed before a start counts as zero. A rehearsal showed it, as 5.4 blocks a second at an interval of 250 ms.

## 500 validators

This is one simulated run of `predict power-cut --validators 500 --seconds 12`, on a development build with refitted costs: one core each, hybrid votes, and 3,000 payments a second. It had no activation and no return.
The worst ten seconds had a p99 of 2.18 s, against a target of 1.6, and the longest gap was 1.47 s. The slowest payments spent 1.39 s between their block's due time and its decision, and 5 of 23 blocks needed a later round.
So the rounds around the power cut fail first. A block cost a validator 138 ms, of which 66 went to checking votes, and it sent 3.8 MB, or 53 Mbit/s. Memory was not measured.

## The question for a second run

Admission's window, the verifiers, the relays' load, the ticks and the fetching of signatures were then changed, on the evidence of the simulator and of a few processes. Do the same 150 machines now keep the pace?

## The second run

They do not. The build was `5bc66547` with one more change, which fetches left-out signatures at 512 KiB a block. The machines and the seed were new, 153 machines lacked AVX-512 IFMA, and nodes logged their timelines.
So the two runs do not show what any one change did.

**Only 2,126,576 of 2.4 million payments got a receipt, so the p99 is endless.** At one client, 135,471 ended as busy, 115,360 as refused and 22,593 unanswered. Transfers expired within 120 blocks.
No acknowledged payment was lost, every balance was right, and the audit passed. The median wait was 2.1 s and the longest gap 3.5 s. Hybrid activated between two waves, and lattice was not reached.

| Of the median validator, unless said | Calm | First wave | Second wave | Third wave |
|---|---|---|---|---|
| Blocks a second | 1.86 | 0.67 | 0.86 | 0.96 |
| Payments a second | 11,800 | 7,500 | 8,300 | 11,200 |
| Busy cores of four | 2.2 | 1.6 | 1.6 | 2.2 |
| Mbit/s sent: median; 90th percentile; most | 348; 454; 657 | 257; 374; 566 | 243; 349; 604 | 356; 487; 716 |
| Batches pulled a second: the same | 0; 0.1; 7 | 0.2; 1.7; 11 | 0.1; 2.6; 16 | 0; 1.8; 10 |
| Admission's window, transfers | 143 | 163 | 166 | 193 |

- **The calm was better,** with a p99 of 1.1 to 1.7 s in each two seconds after the first, and more even uplinks.
- **The first two waves were worse.** In the second, the median validator voted prepare 140 ms after a block was due, and commit only after 770 ms. In the calm those votes were 89 ms apart.
  So the time goes to waiting for the slowest prepare votes, nearly all of which a quorum then needs. Hosts again withheld up to two cores, and some validators pulled many batches. Which of them voted last was not traced.
- **Admission's window stayed as small as before.** A window that shrinks with the delay may be wrong where slow voters cause that delay, and no queue. This is a guess.
- **A wave voted again after 9.0, 9.9 and 11.2 s** at the median, and its slowest after 24, 64 and 28 s. So both later waves began before the one before was wholly back.

## The question for 150 machines of one core

The migration run itself has not run on this release. One machine holds 32 validators at their real speed, and both relays and the wait for the slowest needed vote change with the committee's size.

1. Is the p99 of the whole run, with eight waves and both activations, better or worse than that of release 0.3 on the same machines?
2. Do blocks of 250 ms hold through the waves?
3. Under lattice accounts with a wave down, which validator casts the last prepare vote that a quorum needs, and what did it wait for?
4. Do 35,000 Ed25519 payments a second hold on one core, and 120,000 in bulks?

That takes 150 machines of one core and one client of eight.

## What the one-core machines answered

[The record of 0.4](figures-of-0.4.md#the-migration-run) has the figures of the first two questions, which are of `93d11683`. The fourth was not run, because the third took its time.

- **The migration run had a p99 of 884 ms,** against the 868 that 0.3 had on other machines. Four blocks took over 600 ms. In one the leader froze as its block was due.
  In three, some validators skipped early, the others prepared, and the block was proposed again only after 430 to 510 ms. `9c104de2` now does that at once. The whole run was not repeated with it.
- **The run of 0.3 on the same machines was spoiled, by two faults of ours.** The script had not synced the homes that it copied, so a power loss left 42 nodes with an empty genesis file, and the next wave halted the chain.
  And 0.3's own `operate` registers keys that its nodes lack, so it stayed classical. Up to then its p99 of two seconds was about 816 ms in the calm and 840 in a wave, against 822 and 840. There was no time for a second try.
- **Lattice accounts were slower than on 0.3.** The table has three runs at 3,000 a second. The last two had one wave, 20,000 accounts, one seed and one client program.

| Nodes | p99 | Worst ten seconds | Blocks a second with a wave down | Rows resent | Median restart |
|---|---|---|---|---|---|
| `fbca709b` with no link-time optimisation, `uplink_mbit_s = 1000`, three waves | 3,754 ms | 6.4 s | 1.5 to 1.8 | 205,398 | 8 to 11 s |
| The same with no pacing | 2,562 ms | 4.3 s | 1.84 | 46,704 | 6.6 s |
| Release 0.3 | 1,251 ms | 1.5 s | 2.00 | 1,796 | 29 s |

**No one validator cast the last needed prepare vote.** The most frequent did so in one block of six. Under hybrid votes in the first of those runs, that voter had its batches after 125 ms but had executed them only after 300,
where the median validator took 134. Its core was full: 0.78 busy and 0.12 withheld, and about half of the busy time was the tunnel's.
The worst seconds are those of a wave's return. All 44 link and subscribe within 2 s but vote only 4 to 7 s later, so the 106 that are all still needed send 37% more meanwhile. Release 0.3 spreads a return over 30 s.

## The question for a third run on four cores

1. The simulator blames admission's window, and the burst that each commit releases. With a wave down at 12,000 lattice payments a second, which of the trial's switches keeps the pace on real links?
2. At what rate does the national run hold?
3. Do 65,000 payments a second hold through 40 gateways, and 450,000 in bulks?
4. What do the eras of SLH-DSA cost with 150 signers?

Each needs 150 validators' votes and relays, and about 300 busy cores. They run in turn on 150 machines of four cores, with three clients of eight.

## The third run

The build had no link-time optimisation. It had the switches of [heavy-waves](heavy-waves.md), all turned off, and the new ration and fair verifying of [overload](overload.md).
It lacked `9c104de2` and `f6f4c0d9`. [The record of 0.4](figures-of-0.4.md#the-national-run) has the figures. Bulks were not run, for want of time.

**The trial misled us.** With one wave down for 100 s, every arm carried 12,000 a second, and we reported that the ration had cured the collapse. The whole run, on the same machines with another seed, collapsed after 35 s.

| At 12,000 a second | Calm | First wave, early | First wave, late | Second wave | Third wave |
|---|---|---|---|---|---|
| Blocks a second | 2.00 | 1.57 | 0.81 | 0.96 | 1.07 |
| The median validator: has its batches; signs prepare, ms | 217; 248 | 73; 106 | 92; 159 | 92; 142 | 119; 170 |
| The last needed voter: the same | 230; 270 | 95; 296 | 604; 765 | 393; 546 | 450; 519 |
| Blocks in which that voter pulled batches | 0 of 19 | 2 of 23 | 10 of 13 | 8 of 27 | 13 of 30 |
| Cores withheld from the three most frequent last voters | 0.5 to 0.9 | 1.8 to 2.1 | 1.8 to 2.0 | 0.1 to 1.6 | 1.4 to 1.9 |

So a few starved validators first sign late although they have the batches. Then they get their batches late too, and pull them. The median validator still has half of its cores idle.
Whether a quorum needs such a validator depends on the seed's weights, which is our guess for why the trial held.

- **The audit of that run failed with `missing` at block 326 of 372.** The witness was one of the starved validators, and had caught up without signatures. We stopped its peers before it had fetched them.
  The judge counts every receipt above the last audited block as lost, here 383,219, so those are unchecked. The same early stop left the last of the backlog unanswered. Validators must run until the judge ends.
  Four local validators showed the same. One caught up 101 blocks of lattice payments, and its peers were killed at once. It kept its gap through a restart, closed it 5 s after they were started, and then passed the audit.
  Peers that pruned signatures and named it as their keeper kept theirs until then. Only the audit's message was wrong: it called the signatures pruned, and now says that the node is still fetching them.
- **At 8,000 a second** every payment settled, and the audit passed. The first client also ran the audit of the run before.
- **Through gateways** every payment settled, and the audit passed. The callers sent up to 2.7 s late, an audit ran beside the first client, and some validators took their waves 20 s late. The longest gap, 4.4 s, came when the second wave
  went down before the first was wholly back. More machines for the gateways are the next thing to try.
- **An audit is slow from a far region.** That of 6 GB took five minutes at 80 ms, while 150 machines stood idle.

## The question for a last run on one core

Under lattice accounts this release was slower than 0.3, but only 0.3 had link-time optimisation, and three fixes have landed since. Is the release's own build still slower, on the same 150 machines?

## The last run

**It is still slower.** `c206b2e8` had a p99 of 3,086 ms against 0.3's 2,265, on machines that were slower for both. With the wave down it made 1.22 blocks a second against 1.75. Its slowest restart took 10 s, where the build before had taken 25.

| With the wave down | Release 0.3 | `c206b2e8` |
|---|---|---|
| The median validator signs prepare, ms | 158 | 176 |
| The last needed voter: has the draft; has executed it, ms | 163; 231 | 156; 525 |
| Busy cores: the machine; the verifier; the executor | 0.64; 0.21; 0.04 | 0.67; 0.22; 0.05 |
| Time in syncs of the signing record, ms a block | 19 | 36 |
| Admission's window, transfers | 4,361 | 109 |

The mean cost is nearly equal, so the build was not the cause. The time goes on a few validators, between having a block's batches and having executed it.
The suspects are the verifier's work on later blocks' batches, which shares the one core, and the bursts that a small window releases at each commit. Neither was tried by itself. [A later trial](one-core.md) found the cause in the ticks of heavy blocks.

## Why the gateways were slow

The third run had a p99 of 9.8 s through gateways, and had recorded nothing of them. We looked for the cause on one machine that other work kept busy, and in the simulator.

**Waves alone did not show it.** Four gateways paid 6,500 a second through 12 validators in emulated regions, with a clean stop, a kill and both activations. The p99 was 887 ms, and the longest wait 1.2 s.
With 29% of 16 validators on starved cores, the worst ten seconds had 1.5 s. So a gateway does leave dead and slow nodes, which had been the first suspect.

**The three machines were too few.** At its share of 1,625 payments a second, a release build's gateway took 0.26 of a core, and its callers 0.27. Thirteen of each then need seven of eight cores,
before any certificate of 150 votes, the tunnel, and what the host withholds. That is a calculation, and it fits the callers' sending 2.7 s late. Two faults of the client added to the load, just when a wave was down:

| Fault | Before | After | Measured by |
|---|---|---|---|
| A node that was down got a probe every 250 ms, each on a new connection. While most nodes are up, all the absent ones now share about 16 probes a second | 0.13 to 0.15 cores | 0.04 | An idle gateway with 44 of 150 nodes down; quick builds, three times in turn |
| A slow entry node puts a bulk into a later block than the next bulk's. The [teller](gathering-payments.md#when-a-bulk-leaves) took all the time between for the block's close, and signed every 10 ms. Four bulks now leave in that stretch | 17; 34; 50 bulks a block | 13; 10; 8 | A model in which every third bulk is late by 100; 300; 500 ms |

Real gateways showed the second too. While their 16 validators were starved and waits were about 10 s, each signed 30 to 50 bulks a second before, and 10 to 20 after.

Those signatures cost the network more than the gateway. This is `predict power-cut --protocol-version 4 --seconds 12 --rate 65000 --cores 4 --accounts lattice --crowded 10 --near`, with one seed. Version 4 stands in for dated accounts, which that load lacks.

| `--bulk` | Bulks a block for each of 40 gateways | p99 of the ten seconds with the power cut; of the last two | Blocks a second |
|---|---|---|---|
| 16 | 50 | 4.3; 2.7 s | 1.17 |
| 64 | 13 | 3.6; 1.3 s | 1.42 |
| 128 | 6 | 2.6; 1.2 s | 1.58 |

**Spreading over far nodes lost.** All gateways enter at the 26 or so validators of their region, whose lanes we suspected. With bulks of 64 and the best of any three nodes, two seeds gave a p99 of 4.6 and 3.9 s, against 3.5 and 2.1.
Three to five times as many payments were resent. The change was to make `near` endless in `choose_near`.

A gateway now has metrics by stage, and the run on separate machines samples them.

## The question for a fourth run on four cores

The national rows have run only on a quick build, with four ticks a block, and with gateways that starved each other.

1. What do 12,000 singly signed payments a second get on the release's own build? If they fall behind, what rate holds?
2. What do 65,000 a second get through 40 gateways that have eight machines, and in which stage does the wait go?

Both depend on the slowest of 106 needed voters, on relays and on a lane's share, so they take 150 machines of four cores. One machine carries a tenth of either load.

## The fourth run

It had release builds of `461fda39`, on AMD EPYC machines with IFMA, and nodes logged their timelines. The median host withheld 0.7 of a validator's four cores, against 0.2 in the first run, and a tenth withheld 1.7 or more.
[The record of 0.4](figures-of-0.4.md#the-national-run) has the figures. They replace those of the third run, which had a median of 2.2 s and a p99 of 9.8 s through gateways, and left 2.7% unanswered at 12,000 a second.

### Through gateways

All 8,775,000 payments settled, none was lost, and the audit passed. The seed was 2615169641.

- **The gateways no longer bind.** Their machines kept 2.4 to 3.1 of eight cores busy, and no request left more than 0.7 s late. Outside the halt, a payment spent about 50 ms in its gateway, and about 1% were resent or fewer.
  A gateway signed 21 to 27 bulks a second. The run cannot say how much is owed to the two fixes, and how much to the five more machines. Each load is skewed only among its machine's five gateways, so the busiest took 2,500 a second.
- **Catching up binds.** The first wave was started at 55 s. At 75 s, when the second froze, 22 of its 44 validators did not vote yet. Enough of them did at 85 s, and the gap between commits was 11.9 s.
  The median one restored a peer's snapshot in 5 s, which left it 34 blocks behind. It then executed 3.7 blocks a second while the chain made 1.7, and voted after 20 s.
  Returning validators executed 139,000 payments a second, with 1.4 cores busy, 0.7 withheld and 290 Mbit/s coming in. So neither their cores nor their links were full. What they waited for was not traced.
- **The script made that a halt.** The run's definition starts a wave once the last one votes, and the script keeps to the clock. The third run's restarts of 17 to 19 s had shown that a pause of 20 s is too short, and we should have given `--wave-every 100`.
  Of the 55 stretches of two seconds outside the halt and its backlog, the median had a p99 of 1.29 s and the worst 2.26. So the run would probably have missed 1.1 s anyway.
- **Gateways resent 6 million payments** in the 34 s that held the halt's end and its backlog, though the median node's window stood at 16,000 afterwards. We did not count them by cause.

### At 12,000 a second, signed singly

The options were `--rate 12000 --seconds 190 --waves 3 --first-wave 15 --migrate-at 30 85`, with four clients and the seed 845569167. Two ticks a block did not cure it.
All 2,280,000 payments got a receipt, the last about 35 s after the load had ended. The longest gap was 3.0 s, and a wave voted again after 9 s at the median.

| | Calm | First wave down | Second | Third |
|---|---|---|---|---|
| Blocks a second | 1.70 | 0.85 | 0.97 | 0.91 |
| The median validator signs prepare; signs commit, ms | 217; 367 | 274; 728 | 157; 586 | 207; 650 |
| The last needed voter signs prepare, ms | 232 | 528 | 371 | 415 |
| Blocks in which that voter pulled batches | 1 of 17 | 8 of 29 | 8 of 33 | 5 of 31 |
| Cores withheld from the four most frequent last voters | 0 to 1.3 | 1.2 to 2.2 | 1.5 to 2.2 | 1.3 to 2.1 |
| Admission's window at the end, transfers | 132 | 178 | 221 | 166 |

Even the calm had a p99 of 1.7 s. The network stayed near one block a second while waves returned, so it never made up its backlog under load.

**The p99 of 146 s is far longer than that backlog.** The slowest payments of every stretch from 46 s on ended only after the load had, while the median stayed near 2 s.
By our reading, the client's [rule that new transfers pass a backlog](failover.md#new-transfers-after-a-halt) starves old ones when an overload lasts. It was not changed.

**The audit failed with `missing` at block 176, so 1,991,807 receipts were not held against the chain.** The witness's host withheld 2.2 cores, and it had caught up without signatures.
Its peers ran until the judge had ended, but it still lacked those up to block 331. We had queued the next run behind the judge, and that wiped the nodes before we had read the verdict. The judge should wait until the witness has no gap, or choose a node that has none.

**No lower rate was run.** We had allowed the machines 30 minutes. One start was missed because its time was given too late, and they stood idle for over three minutes after the gateways' run.
