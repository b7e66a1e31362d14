# Where the time goes

This entry holds one table for each state of the path, at full size. The work that follows a table is chosen from it.

## Release 0.4.1

These are runs of 4fdc2947 on 2027-01-10, made before the work on 0.5 began. Each is one run, on 150 separate AMD EPYC machines with IFMA, in four regions that are 80 ms apart, with links of 1 Gbit/s.
The machines' traffic went through tunnels on the same cores, and their hosts had other tenants.

The *main job* is the whole migration run: 600 s, eight waves and both activations. The others took 90 s, with one killed wave and the hybrid activation. In all four, every payment got a verified receipt.
Only the first two were audited, and they lost nothing. The judges of the other two were stopped after 100 s.

### The waits, beside the limit

The limit of a p99 is the block's interval and six hops of 40 ms: to the entry node, the batch, the proposal, two rounds of votes, and the answer. For the payment at the 99th percentile, the interval is 495 ms.
The limit of the rate is by what one link carries, or by what the cores verify and execute at 0.4.1's cost.

| | The main job | Lattice accounts | National, signed singly | National, bulks of 256 |
|---|---|---|---|---|
| Cores; payments a second | 1; 3,000 | 1; 3,000 | 4; 12,000 | 4; 150,000 |
| The typical wait | 593 ms | 867 ms | 1.5 to 1.8 s | 0.94 s |
| The slowest 1% | 878 ms | 2,382 ms | 5.6 to 6.7 s; 24 s at the busiest entry node | 1.6 s |
| The same in the worst ten seconds | 1,243 ms | 2,873 ms | 6.6 to 33 s | 1.8 s |
| The limit of the p99 | 735 ms | 735 ms | 735 ms | 735 ms |
| The p99 as a multiple of that | 1.2 | 3.2 | 7.6 to 33 | 2.2 |
| The limit of the rate: link; cores | | 36,000; 4,800 | 36,000; 29,000 | 1,400,000; 580,000 |
| A wave votes again: half; 90%; the last | 4.9; 6.1; 11.3 s | 9.7; 11.9; 12.5 s | 7.7; 12.8; 25.6 s | 24 of 44 took over 36 s |

### The phases, while a wave is down

Times are ms after the median block was due, when half; 90%; and the last of the machines had finished. Each machine counts from its own due time.

| Phase (limit) | The main job | Lattice accounts | Singly | Bulks |
|---|---|---|---|---|
| Has the draft and its batches (40) | 49; 52; 59 | 135; 157; 189 | 93; 218; 454 | 117; 127; 137 |
| Has verified and executed (40) | 65; 75; 111 | 155; 179; 351 | 123; 284; 608 | 173; 199; 364 |
| Sends prepare (40) | 66; 78; 113 | 156; 181; 281 | 125; 289; 549 | 174; 201; 304 |
| Sends commit (80) | 136; 142; 166 | 329; 366; 444 | 586; 631; 720 | 332; 348; 419 |
| Has the certificate (120) | 198; 203; 222 | 483; 498; 559 | 751; 785; 897 | 437; 457; 516 |
| Has stored the block (120) | 207; 215; 248 | 496; 522; 614 | 770; 812; 1,168 | 451; 478; 589 |
| The long tail of prepare, from 90% to the last | 35 | 100 | 260 | 103 |
| Blocks a second | 2.00 | 1.72 | 1.03 | 1.81 |

### What the machines did, and why the last were last

| The median machine's cores | The main job | Lattice accounts | Singly | Bulks |
|---|---|---|---|---|
| Computing in the node | 16% | 38% | 32% | 19% |
| Sending, and all else outside the node | 17% | 25% | 11% | 7% |
| Withheld by the host: the median; the worst | 1%; 25% | 6%; 38% | 7%; 53% | 8%; 61% |
| Idle | 66% | 31% | 50% | 66% |
| Time in which the signing record was being synced | 1% | 5% | 9% | 4% |
| The longest wait was for (inferred from the phases) | The next due time | Others' votes | The slowest prepares | The slowest prepares |
| The last tenth to prepare lost most to: batches; executing | 12%; 84% | 52%; 45% | 72%; 27% | 13%; 86% |
| Cores that their hosts withheld | 0.06 | 0.09 | 0.82 | 1.24 |
| The share of those places that 15 machines took | 39% | 32% | 38% | 49% |

### What we concluded

- **The main job is near its limit,** and most of its wait is the interval. Only shorter blocks gain much there.
- **Under load the machines wait, so their coordination must change.** With 29% of the weight down, a quorum needs 95% of the rest, so the long tail is the block's time.
  At 12,000 a second that tail is mostly late batches. So lateness must cause no more bytes: one flow control, and no resends.
- **Votes wait behind payments.** A round of commit votes does no work on payments, and takes 62 ms in the main job but 105 to 165 under load. So votes get their own connection, thread and file.
- **In bulks the tail is execution on machines whose hosts withhold a core.** So less work must lie between the draft and the vote.
- **A returning validator is too slow for waves that come every minute.** In bulks, the next wave would have halted the chain.
- **The busiest entry node starved while the chain carried the whole rate.** Its client resent 436,000 times for 420,000 payments.

## The rebuilt path

### The question for 150 machines

The path now has one credit, vote connections, files for batches and an early opening, and catching up is a pipeline. Each was tried on one machine or in a simulator, where earlier gains have proved false.

1. At 12,000 lattice payments a second with a wave down, how far is the wait now from its limit, beside 0.4.1 on the same machines?
2. What does each step gain by itself?
3. What do the machines wait for now, there and in bulks?

Columns, relays and the share of machines that a quorum needs all follow the committee's size, so fewer than 150 machines would answer another question. Each run is cut to 80 s and one wave.

### What they showed

The runs are of dd3b99fd, on four cores with IFMA, in the order of the rows. Each is one run with one killed wave of 44 and the hybrid activation. All passed their audit and lost nothing.
**By a mistake, the new program was built without link-time optimisation, and 0.4.1 with it.** So the new one's times for computing may be too high. The seeds were 116398639 and, for bulks, 4069327580.

| Signed singly, 12,000 a second | Median, ms | p99 | Worst ten seconds | Sent again | Blocks a second with the wave down | The wave votes again, s: half; 90%; the last |
|---|---|---|---|---|---|---|
| 0.4.1 | 1,304 | 2,921 | 3,613 | 25.5% | 1.36 | 7.4; 12.2; 26.5 |
| **The defaults** | 1,117 | 2,036 | 2,296 | 1.8% | 1.58 | 5.6; 8.9; 16.8 |
| Without vote connections | 3,832 | 21,963 | 22,909 | 38.9% | 0.86 | 6.2; 8.3; 14.1 |
| With windows in place of the credit | 2,368 | 17,971 | 18,689 | 25.1% | 0.94 | 5.4; 7.8; 17.4 |
| Without batch files and the early opening | 1,899 | 19,832 | 23,197 | 64.2% | 1.17 | 9.0; 13.5; 14.5 |
| Four ticks a block | 4,845 | 29,378 | 30,314 | 36.9% | 0.86 | 6.7; 9.6; 17.0 |
| Four ticks and no relays | 4,043 | 19,801 | 20,925 | 30.6% | 1.03 | 6.7; 10.7; 15.4 |
| **The defaults again** | 1,127 | 2,984 | 4,924 | 3.4% | 1.53 | 5.5; 7.6; 9.8 |

| In bulks of 256, 200,000 a second | Median, ms | p99 | Worst ten seconds | Sent again | A node's µs a payment | The wave votes again, s |
|---|---|---|---|---|---|---|
| The defaults | 1,133 | 3,815 | 5,150 | 15.8% | 6.85 | 12.0; 28.1; 40.6 |
| 0.4.1 | 1,289 | 2,409 | 3,729 | 17.5% | 5.00 | 37.4; 40.9; 48.5 |

| While the wave is down: ms after due; half; 90%; the last | Singly, 0.4.1 | Singly, new | Bulks, 0.4.1 | Bulks, new |
|---|---|---|---|---|
| Has the draft and its batches | 95; 154; 271 | 92; 137; 235 | 59; 84; 143 | 64; 83; 148 |
| Has verified and executed | 128; 199; 420 | 125; 185; 385 | 175; 213; 426 | 188; 257; 462 |
| Sends prepare | 132; 198; 370 | 127; 191; 339 | 178; 216; 403 | 190; 255; 380 |
| Sends commit | 420; 464; 589 | 388; 413; 485 | 455; 474; 507 | 437; 456; 483 |
| Has the certificate | 594; 644; 742 | 513; 528; 587 | 558; 580; 593 | 531; 546; 573 |
| Has stored the block | 613; 667; 917 | 541; 575; 804 | 577; 602; 875 | 554; 581; 864 |
| Computing in the node; outside it; idle | 34%; 13%; 41% | 34%; 13%; 46% | 23%; 10%; 59% | 31%; 9%; 52% |
| Withheld by the host: the median; the worst | 9%; 54% | 6%; 46% | 7%; 58% | 6%; 59% |
| Time in which the signing record was being synced | 12% | 1% | 5% | 1% |

### What we conclude

- **No target is met.** The p99 is 2.8 to 4.1 times its limit of 735 ms. The two runs of the defaults lie on both sides of 0.4.1's p99, so only the median, the resends and the return have clearly gained.
- **The load sits at a cliff.** With any one step off, waits ran away to 18 s and more, which is worse than 0.4.1 with none of them. So these runs do not say what a step gains by itself. Noisy hosts may have pushed them over, and a lower rate would separate the two causes.
- **Four ticks a block lose,** with relays and without.
- **The commit round is shorter, but not at its limit.** It takes 125 ms where it took 174, and 62 without load.
- **The machines still wait for the slowest prepares.** The last tenth lost 53% to late batches and 44% to executing, on hosts that withheld 0.9 cores. In bulks 89% is executing.
- **With all up, the draft comes later than it did:** 200 ms after due, where 0.4.1 has it at 133. In bulks it is 147 against 97. We do not yet know why. The executor's thread takes 16% of a core where it took 11%.
- **In bulks a returning wave now hurts the rest.** Half of it is back three times as soon, but the p99 meanwhile is 2.3 times that with the wave down. A payment costs 37% more.

## The same path, as a release builds it

### The question for 150 machines

1. With link-time optimisation, how do 12,000 signed singly and 200,000 in bulks compare with 0.4.1, and where does the processor's time go on real machines?
2. What does each step gain by itself at 8,000 a second, where no run should fall over the cliff?
3. What do 65,000 a second get through 40 gateways, which the rebuilt path has not met yet?

All three depend on the slowest of the 100 or so voters that a quorum needs, so they take 150 machines of four cores.

### What they showed

The runs are of ffb91da8, each with one killed wave of 44 and the hybrid activation. Eight machines sent the load, where the runs above had four. All passed their audit and lost nothing. `perf` sampled six voters for 12 s of each new run in this table.

| 80 to 85 s | Seed | Median, ms | p99 | Worst ten seconds | Sent again | A node's µs a payment | The wave votes again, s: half; 90%; the last |
|---|---|---|---|---|---|---|---|
| 12,000 singly | 1679799372 | 1,090 | 2,069 | 2,294 | 2.4% | 113 | 5.6; 6.9; 10.9 |
| The same on 0.4.1 | The same | 1,094 | 2,035 | 2,601 | 16.2% | 116 | 6.9; 9.3; 12.7 |
| 200,000 in bulks | 7881936 | 1,087 | 2,276 | 3,200 | 3.2% | 5.8 | 10.2; 14.6; 31.2 |
| 65,000 through gateways | 1953242896 | 891 | 1,840 | 2,029 | 3.5% | 10.9 | 7.4; 15.0; 16.8 |

| 8,000 singly for 50 s, with a wave down for 30 (seed 3026549841), in the order of the runs | Median, ms | p99 | Worst ten seconds | The p99 while the wave returns |
|---|---|---|---|---|
| The defaults | 791 | 1,440 | 1,572 | 1,540 |
| Without vote connections | 825 | 1,823 | 2,212 | 1,868 |
| With windows in place of the credit | 836 | 1,513 | 1,629 | 1,623 |
| Without batch files and the early opening | 901 | 1,537 | 1,581 | 1,584 |
| The defaults again | 839 | 1,408 | 1,513 | 1,430 |

The tables above count from each machine's own due time, which hides that a late machine's is late too. This one counts from the leader's draft, by the machines' clocks. It is of the median block while the wave is down, when half; 95% of the machines had finished. A quorum needs about 95%.

| ms from the draft (limit) | Singly | Bulks | Gateways |
|---|---|---|---|
| Has the certificate of the block before (0, if blocks are late) | −148; −113 | −162; −136 | −169; −136 |
| Has the draft and its batches (40) | 51; 110 | 47; 68 | 43; 69 |
| Has executed (40) | 79; 186 | 151; 320 | 91; 185 |
| The prepare vote that completes the quorum is sent (40) | 246 | 325 | 182 |
| Sends commit (80) | 320; 372 | 390; 417 | 243; 276 |
| Has the certificate (120) | 453; 489 | 484; 512 | 333; 375 |
| Blocks a second | 1.53 | 1.42 | 1.89 |
| Computing in the node; outside it; idle | 33%; 13%; 44% | 25%; 9%; 58% | 17%; 13%; 56% |
| Cores that the hosts withheld from the last tenth to prepare | 0.89 | 1.19 | 1.61 |

### What we conclude

- **At 12,000 a second the rebuilt path waits no less than 0.4.1.** It resends a seventh as much, and a return no longer makes its worst ten seconds. That 0.4.1 had a p99 of 2.0 s here, and 6 s in its first run, shows how much the hosts and the clients' machines decide.
- **Each step gains little by itself.** Vote connections take a fifth off the p99. The credit and the disks' changes take 5 to 8%, in single runs whose two defaults differ by 2% in the p99 and 6% in the median. None lost, so the old designs were deleted.
- **Nothing happens for 150 ms between a certificate and the next draft, even while blocks are late.** That is a quarter of the cycle, and no load explains it.
- **Each round takes 60 to 80 ms after its deciding vote is signed,** where the wire needs 41.
- **The deciding voter is one whose host withholds a core or more.** It takes two to three times the median's time to execute. So work between the draft and the vote costs the block two to three times what it costs a machine.

### The question for 150 machines of one core

The rebuilt path has more threads and connections, and has not run on one core. Does it cost the main job anything, and what do lattice accounts and blocks of 250 ms wait for there?

### What those showed

These are of ffb91da8 too, at 3,000 payments a second for 66 s, with a wave down for 36. All passed their audit and lost nothing.

| | Median, ms | p99 | Worst ten seconds | The p99 while the wave is down; returns | Idle then | The wave votes again, s: half; the last |
|---|---|---|---|---|---|---|
| The main job | 605 | 891 | 938 | 890; 952 | 64%; 50% | 4.4; 6.5 |
| Lattice accounts | 815 | 2,140 | 2,969 | 1,288; 2,212 | 32%; 12% | 7.9; 12.5 |
| The same on 0.4.1 | 766 | 2,188 | 2,602 | 1,084; 2,570 | 33%; 20% | 8.9; 13.6 |
| A block every 250 ms | 545 | 1,225 | 1,630 | 878; 1,632 | 47%; 35% | 4.5; 9.8 |

**On one core the return makes the tail, and there the machines are busy.** The live ones then spend 41% in the node and 32% outside it, mostly in the test network's tunnels, and their hosts withhold 14%. The rebuilt path gained nothing here.

## A shorter cycle

### The question for 150 machines

The leader now drafts at the certificate, relays shed subscribers, less work lies before the vote, and a start is quicker ([the cycle](cycle.md)).

1. What do they gain at 12,000 signed singly, in bulks and through gateways, and what do the arrears and the early pulls gain by themselves?
2. Do 10,000 credit transfers a second hold through 40 gateways and a wave?

### What they showed

The runs are of 28cc2975, for 66 to 80 s, each with one killed wave and the hybrid activation. All passed their audit and lost nothing.
**These hosts were quieter than the last ones,** and withheld 2% at the median where those took 5 to 13%. They had no AVX-512. So only rows of this table can be compared.

| | Seed | Median, ms | p99 | Worst ten seconds | Sent again | A node's µs a payment | The wave votes again, s: half; 90%; the last | The p99 meanwhile, over that with the wave down |
|---|---|---|---|---|---|---|---|---|
| 12,000 singly | 2598752578 | 748 | 1,372 | 1,617 | 1.9% | 121 | 5.7; 7.5; 11.0 | 1.12 |
| The same without arrears | The same | 723 | 1,288 | 1,630 | 1.4% | 118 | 4.0; 6.5; 21.8 | 1.00 |
| The same on 0.4.1 | The same | 997 | 2,050 | 2,699 | 13.8% | 123 | 6.2; 9.0; 11.7 | 1.58 |
| 200,000 in bulks | 131488033 | 759 | 1,292 | 1,837 | 1.5% | 5.2 | 10.0; 13.6; 16.6 | 1.02 |
| The same on 0.4.1 | The same | 833 | 1,311 | 1,392 | 1.0% | 5.4 | 35.5; 37.5; 40.4 | 1.21 |
| 65,000 through gateways | 3811711465 | 763 | 1,579 | 1,783 | 3.3% | 10.7 | 6.7; 8.0; 9.1 | 0.96 |
| 10,000 credit transfers, of which **13% timed out** | 3501355536 | 2,150 | 8,383 | 8,418 | 13.5% | 40 | 6.4; 8.6; 17.6 | 0.99 |

| While the wave is down: ms from the draft; half; 95% (limit) | Singly | Singly, 0.4.1 | Bulks | Gateways |
|---|---|---|---|---|
| Has the draft and its batches (40) | 42; 63 | 48; 102 | 42; 61 | 41; 55 |
| Has executed (40) | 58; 92 | 72; 130 | 93; 163 | 71; 113 |
| The prepare vote that completes the quorum is sent (40) | 92 | 125 | 183 | 117 |
| Sends commit (80) | 142; 152 | 197; 241 | 223; 248 | 159; 178 |
| Has the certificate (120) | 205; 227 | 327; 396 | 303; 345 | 221; 237 |
| Blocks a second | 2.00 | 1.75 | 1.97 | 2.00 |
| Computing in the node; outside it; idle | 35%; 16%; 47% | 36%; 15%; 46% | 25%; 11%; 62% | 16%; 15%; 67% |
| The last tenth to prepare lost most to: batches; executing | 56%; 36% | 75%; 20% | 16%; 78% | 19%; 73% |

### What we conclude

- **At 12,000 a second the p99 is 1.9 times its limit of 735 ms, and 0.4.1's is 2.8 times.** A block is decided in 205 ms where it took 327, and the chain keeps its pace with a wave down. The machines now mostly wait for the next due time.
- **Arrears gained nothing here,** since few blocks were late. The run with no early pulls was not made.
- **In bulks the return is over three times as quick, and the waits are no better than 0.4.1's.** The worst ten seconds are worse. Only the client of the busiest entry node had a longer p99, of 1,559 ms beside 1,179 to 1,243 for the others. A node's time for a payment has not fallen.
- **Through gateways, the blocks no longer explain the tail.** They are stored 253 ms after they are due, and the p99 with the wave down is still 1.5 s.
- **Credit transfers miss their target by far,** though the chain kept its pace.

## Paced lanes, and the rest of the cycle

### The question for 150 machines

Lanes are now paced in an overload, and pass nothing to peers that are as busy ([the cliff](cliff.md)). Relays send their last items at once.

1. On four cores: what is kept, and how long does it wait, when twice the saturation is offered? What do gateways and credit transfers get now?
2. On one core: what do the main job, lattice accounts and blocks of 250 ms get now, through a return?

### What they showed on four cores

The runs are of 7718f406, for 66 to 70 s, on hosts with IFMA that withheld 6 to 11% at the median. Release 0.4.1 did not run beside them. All passed their audit and lost nothing.

| With one killed wave | Seed | Median, ms | p99 | Worst ten seconds | Sent again | Blocks a second with the wave down | The wave votes again, s: half; 90%; the last |
|---|---|---|---|---|---|---|---|
| 65,000 through gateways | 968779009 | 771 | 1,349 | 1,508 | 1.9% | 2.00 | 7.2; 11.8; 37.4 |
| 10,000 credit transfers, of which none timed out | 3504771605 | 2,599 | 4,395 | 4,985 | 11.6% | 1.67 | 7.6; 11.8; 25.5 |
| 18,000 singly | 3320577318 | 2,419 | 20,682 | 21,474 | 21.3% | 0.97 | 6.9; 10.2; 24.1 |

| While the wave is down: ms after due; half; 90%; the last | Gateways | Credit transfers | 18,000 singly |
|---|---|---|---|
| Has the draft and its batches | 60; 73; 129 | 205; 263; 371 | 164; 370; 648 |
| Has verified and executed | 94; 136; 322 | 269; 360; 591 | 208; 504; 894 |
| Sends commit | 246; 257; 374 | 551; 576; 666 | 834; 874; 989 |
| Has the certificate | 324; 345; 446 | 654; 695; 754 | 954; 983; 1,056 |
| Computing in the node; outside it; idle | 15%; 14%; 61% | 17%; 16%; 59% | 40%; 16%; 35% |
| The last tenth to prepare lost most to: batches; executing | 14%; 74% | 52%; 43% | 70%; 30% |
| Cores that their hosts withheld | 1.73 | 1.32 | 0.80 |
| Payments that missed a block | 3.6% | 44% | 22% |
| Payments whose pass was declined | 0% | 33% | 4% |

The overload had no wave (seed 665431663). It offered 14,000 lattice payments a second for 14 s, 40,000 for 26 s, and 14,000 again, from clients that give up after 5 s of `busy`.
The chain answered 19,124 a second at the height of it, with a p99 of 8.3 s for those that it answered, and clients sent 20% again. The backlog was gone 10.7 s later, and waits were normal after 24 s.

### What we conclude

- **Gateways are at their target, and not under it.** The last three to return lost 1.5 to 2.3 of their four cores to their hosts. The very last took 37 s, so it would have met the next wave.
- **Credit transfers no longer time out, and still miss their target.** They all enter in one region, at 2.2 KB each. A third of them are passed to peers that decline them, and 44% miss a block. So the next step is in the lanes, and no longer in the inbox.
- **At 18,000 a second the busiest entry node starves again.** Its client had a p99 of 21 s, and the other seven 3.8 to 5.0 s. Every block was in an overload while the wave was down.
- **An overload keeps the chain's rate, and waits three times too long.** Even its first step had a p99 of 4.1 s, since 14,000 a second met an idle network.

### What they showed on one core

These are of 7718f406 too, at 3,000 payments a second for 66 s, with a wave down for 36. All passed their audit and lost nothing.

| | Seed | Median, ms | p99 | Worst ten seconds | The p99 while the wave is down; returns | The certificate then, in ms after due | Idle then | The wave votes again, s: half; the last |
|---|---|---|---|---|---|---|---|---|
| The main job | 2354520893 | 588 | 925 | 1,048 | 940; 982 | 198; 211 | 61%; 50% | 4.3; 6.3 |
| Lattice accounts | 1063904762 | 834 | 2,364 | 2,847 | 1,416; 2,770 | 324; 662 | 32%; 14% | 7.8; 12.3 |
| A block every 250 ms | 2841188624 | 534 | 1,093 | 1,228 | 1,093; 1,218 | 243; 317 | 48%; 35% | 4.2; 8.6 |

**One core has gained nothing that one run can show.** The main job's median fell by 17 ms, and its p99 rose by 34. With lattice accounts the return still fills the live machines, and doubles the p99.

## What each of the cycle's remedies gains

### The question for 150 machines

1. On one core, what do the arrears, the stragglers' direct votes and the early pulls gain by themselves, where blocks are late? What do the live machines compute while a wave returns?
2. On four cores, why are credit transfers' passes declined, where does an overload wait, and what does pacing gain there? The earlier runs kept only their tables, and these questions need each node's timeline.
3. Do 500 validators keep their pace on the rebuilt path, which has twice the connections? One machine cannot hold them.

### What they showed on one core

The runs are of f36c8013, at 3,000 payments a second for 66 s, with a killed wave down for 36. All passed their audit and lost nothing. In those marked *, `perf` sampled nine validators, which cost the quick blocks a tenth of their wait.

| In the order of the runs | Median, ms | p99 | Worst ten seconds | The p99 while the wave is down; returns | Blocks a second then |
|---|---|---|---|---|---|
| Lattice accounts * (seed 769694133) | 745 | 2,183 | 2,447 | 1,034; 2,417 | 2.00; 1.82 |
| The main job * (3794041855) | 606 | 939 | 1,182 | 880; 1,220 | 2.00; 1.88 |
| Blocks of 250 ms * (3279983499) | 537 | 1,043 | 1,210 | 968; 1,242 | 3.84; 3.25 |
| The same without arrears | 515 | 937 | 1,086 | 978; 986 | 3.44; 3.22 |
| The same without the stragglers' direct votes | 476 | 901 | 1,072 | 778; 1,072 | 4.00; 3.60 |
| Lattice accounts without early pulls | 736 | 2,912 | 3,644 | 999; 3,596 | 2.00; 1.25 |
| Lattice accounts without arrears | 756 | 2,142 | 2,561 | 1,152; 2,531 | 1.97; 1.58 |
| Blocks of 250 ms, with the defaults again | 481 | 936 | 1,053 | 747; 1,053 | 3.97; 3.78 |
| The same with neither arrears nor direct votes | 514 | 949 | 1,232 | 798; 1,232 | 3.59; 3.00 |

Arrears keep quick blocks at their pace, and take 35 ms off the median. Early pulls take a third off the p99 of a return. **The stragglers' direct votes gain nothing.**
With lattice accounts the wave's absence costs little, and its return is the whole miss: the live machines' idle time falls from 37 to 12%.

### What they showed on four cores

These are of f36c8013 too, on hosts that withheld 2% or less at the median. The run without pacing was not made. All passed their audit and lost nothing.

| 66 s | Seed | Median, ms | p99 | Worst ten seconds | Sent again | The wave votes again, s: half; 90%; the last |
|---|---|---|---|---|---|---|
| 10,000 credit transfers | 2373458054 | 1,784 | 3,632 | 4,346 | 11.1% | 5.0; 10.6; 27.3 |
| 18,000 singly | 4287834155 | 1,141 | 2,253 | 2,703 | 3.5% | 6.1; 8.8; 9.7 |

The overload (2731589038) answered 20,824 a second at a p99 of 8.0 s, with 18% sent again, and waits were normal 9 s after it.
So the 21 s of 18,000 a second came with crowded hosts, and the overload's miss did not. Credit transfers miss their target though every block is on time: 16% of them are passed and declined.

### What they showed with 500 validators

Two validators shared each machine of two cores, and no link was capped. The run is of f36c8013, at 3,000 Ed25519 payments a second for 100 s (seed 2). Votes became hybrid at 30 s, and 145 validators fell silent from 45 to 75 s.
It passed its audit and lost nothing. **The worst ten seconds had a p99 of 20.8 s, with a stall of 14.9 s.** Half of the wave voted again after 22 s, and two had not when the run ended.

| Ms after due: half; 90%; the last | All up | The wave is down | It returns |
|---|---|---|---|
| Has the draft and its batches | 75; 83; 249 | 302; 326; 584 | 280; 342; 879 |
| Sends prepare | 114; 138; 390 | 380; 414; 830 | 414; 542; 982 |
| Sends commit | 178; 199; 532 | 782; 825; 1,514 | 799; 855; 1,347 |
| Has the certificate | 241; 260; 562 | 940; 1,032; 1,518 | 1,033; 1,113; 1,681 |
| Blocks a second | 1.93 | 0.50 | 0.84 |
| Mbit/s that the median validator sent | 10 | 47 | 45 |
| Idle | 41% | 28% | 19% |

## Returns by sync, fewer remedies and smaller credit transfers

### The question for 150 machines

A restarted validator now [follows by sync until it has its seat](returning.md), late blocks [cause less work](fewer-remedies.md), and a credit transfer takes 1.3 KB where it took 2.1.

1. On one core, does a return still double the others' wait?
2. On four cores, what do [one budget for all lanes, and passes only to peers with room](one-budget.md), do for an overload and for credit transfers?
3. Do the national run's rows hold through three waves of all three kinds and both activations, beside 0.4.1 on the same machines? One machine cannot show the slowest of a hundred voters.

### What they showed on one core

**These hosts were slow.** Every thread took 15 to 20% longer than in the runs above, and under lattice payments the hosts withheld 10%. So only the first two rows can be compared. The seeds are those above, and all runs passed their audit and lost nothing.

| 66 s, with a killed wave | Median, ms | p99 | Worst ten seconds | The p99 while the wave is down; returns | Idle then | The wave votes again, s: half; the last |
|---|---|---|---|---|---|---|
| Lattice accounts, fbf9ce82 | 1,604 | 5,045 | 5,877 | 3,148; 5,677 | 26%; 13% | 8.8; 15.7 |
| The same on f36c8013, six minutes later | 1,439 | 6,100 | 6,790 | 2,689; 6,756 | 26%; 13% | 9.1; 14.4 |
| The main job, fbf9ce82 | 640 | 1,070 | 1,142 | 1,084; 1,054 | 54%; 44% | 4.8; 8.2 |
| Blocks of 250 ms, fbf9ce82 | 613 | 1,515 | 1,773 | 1,206; 1,777 | 45%; 29% | 5.0; 11.4 |

The same build, f36c8013, so had a p99 of 2.2 s on one set of hosts and 6.1 s on the next. With a wave down, the quorum waits for its one or two most starved voters. The changes gained nothing here that one pair can show, except perhaps in the return.

### What they showed on four cores

One set of machines made all of these, with IFMA, on hosts that withheld 4 to 7% at the median. All runs passed their audit and lost nothing.
The runs of three waves last 195 s. A clean stop, a kill and a silent power loss each take 44 validators for 40 s, and both activations fall into a wave. The power loss is a freeze and a kill, which drops no write.
The new build is b27529e9. Each pair shares its seed and a genesis of version 6, and 0.4.1's run came 5 to 25 minutes earlier.

| Three waves | Seed | Median, ms | p99 | Worst ten seconds | Sent again | A node's µs a payment | Each wave votes again, s: half (the last) | The most that a return raised the p99 |
|---|---|---|---|---|---|---|---|---|
| 12,000 singly | 4042143216 | 697 | 1,345 | **2,736** | 1.5% | 81 | 3.8 (7.0); 3.5 (6.1); 2.8 (5.4) | 0.88 times |
| The same on 0.4.1 | | 994 | 2,059 | 2,515 | 14.7% | 92 | 6.1 (10.3); 6.3 (12.4); 6.0 (9.0) | 1.56 |
| 65,000 through gateways | 453335827 | 641 | 1,173 | **1,850** | 2.4% | 7.2 | 6.0 (**10.8**); 5.8 (**10.8**); 5.8 (**11.8**) | 1.03 |
| The same on 0.4.1 | | 685 | 7,336 | 9,298 | 20.1% | 7.6 | 13.1 (41.3); 19.0 (51.1); 22.9 (35.0) | 7.66 |
| 200,000 in bulks | 3593700378 | 631 | 1,009 | **2,097** | 1.1% | 3.1 | 8.5 (11.1); 7.1 (10.6); 8.7 (15.6) | 1.05 |
| The same on 0.4.1 | | 1,268 | 51,507 | 53,500 | 26.2% | 4.8 | 28.2 (32.9); 34.8 (70.3); 56.4 (66.8) | 11.9 |
| 10,000 credit transfers, on version 7 | 3701002640 | 1,645 | 2,905 | **4,346** | 9.1% | 25 | 5.9 (11.9); 7.4 (9.0); 5.3 (7.2) | 1.03 |

| While a wave is down: ms after due; half; 90%; the last | Singly | Singly, 0.4.1 | Gateways | Bulks | Credit transfers |
|---|---|---|---|---|---|
| Has the draft and its batches | 124; 134; 176 | 109; 149; 192 | 72; 77; 110 | 68; 73; 109 | 81; 96; 142 |
| Has verified and executed | 133; 148; 221 | 124; 168; 256 | 89; 103; 205 | 95; 114; 187 | 110; 132; 233 |
| Sends commit | 207; 215; 250 | 247; 267; 324 | 164; 173; 234 | 172; 180; 203 | 195; 205; 267 |
| Has the certificate (the limit is 120) | 261; 270; 307 | 371; 410; 474 | 221; 231; 275 | 226; 235; 255 | 252; 262; 307 |
| Has stored the block | 269; 281; 409 | 380; 421; 515 | 227; 241; 333 | 232; 245; 300 | 267; 284; 396 |
| Blocks a second | 2.01 | 1.74 | 2.00 | 2.00 | 2.00 |
| Computing in the node; outside it; idle | 24%; 13%; 58% | 27%; 13%; 55% | 11%; 13%; 69% | 15%; 9%; 71% | 12%; 15%; 65% |
| The last tenth to prepare lost most to: batches; executing | 61%; 32% | 79%; 20% | 16%; 72% | 19%; 75% | 43%; 51% |
| Cores that their hosts withheld | 0.73 | 0.48 | 1.25 | 0.96 | 1.17 |
| Payments that missed a block | 2.3% | | 5.2% | 0.9% | 17% |

| With no wave: 14,000, 40,000 and 14,000 lattice payments a second | Answered a second at the height | Their p99, s | Sent again | Waits are normal after, s |
|---|---|---|---|---|
| 7490b8bc, with one budget; clients give up after 5 s | 20,454 | 9.2 | 24% | 11 |
| b27529e9; clients give up after 0.1 s (seed 1319468136) | 21,901 | 3.9 | 17% | 1 |

The first of these has the seed of f36c8013's 8.0 s above, on other hosts. That build with one budget also made one run of credit transfers, for 66 s with a killed wave: 1,575; 2,627; 3,323 ms, with 7.8% sent again.

### What we conclude

- **The p99s of plain payments are 1.4 to 1.8 times the limit of 735 ms, through all three kinds of wave.** The chain keeps its pace, and the machines mostly wait for the next due time. 0.4.1 halts through gateways and in bulks, since a wave is not back when the next one goes.
- **A return no longer slows the others on four cores,** and takes from about a half to a sixth of 0.4.1's time.
- **Every row still misses its worst ten seconds, and none for its steady state.**
  - Singly and in bulks it is the load's first four seconds, which meet an idle network: their p99s reach 3.0 and 2.3 s. Later, no two seconds are over 2.1 and 1.4 s. We have not traced whether the nodes or the clients start slowly. Signed singly, this makes the figure worse than 0.4.1's.
  - Through gateways it is seconds 68 to 72, in which blocks were on time and one client's host withheld over five of its eight cores.
  - For credit transfers it is the ten seconds around the silent power loss, with a gap of 3.4 s at a client. Three transfers were rejected. Otherwise two seconds have a p99 of 2.2 to 3.2 s, and 17% of orders miss a block.
- **We had measured the overload's wait wrongly.** A client that tries for 5 s serves its oldest first, so what is accepted has waited that long at the client. With impatient clients the p99 is 3.9 s, which still misses 2.5. One budget gained nothing.

## Release 0.5

### The question for 150 machines

1. Does the whole migration run, of 600 s and eight waves, meet its targets on one core? And what do the three rows of one core gain beside 0.4.1 on the same hosts? Every earlier run of this release was short, and had no 0.4.1 beside it.
2. What do 500 validators do now that late blocks cause less work? One machine cannot hold them.
3. On four cores, does the release meet the national run's worst ten seconds, once the load's first seconds are mended? What follows a halt, and what stands in the way of 400,000 a second?

### What they showed on one core

One set of machines with IFMA made these runs in turn, on hosts that withheld 3 to 12% at the median and 33 to 60% at the worst. The new build is b27529e9, which lacks only [the last fixes](first-seconds.md) of the release.
Each pair shares its seed and a genesis of version 6. The migration run is whole, and the others have three waves and both activations in 195 s. All passed their audit and lost nothing.

| 3,000 a second | Seed | Median, ms | p99 (the limit) | Worst ten seconds | Sent again | The waves vote again, s: half; the last | The most that a return raised the p99 |
|---|---|---|---|---|---|---|---|
| The migration run | 3081343395 | 618 | **970** (735) | **1,316** | 0.9% | **4.2 to 4.9; 6.8 to 9.4** | 1.10 times |
| The same on 0.4.1 | | 638 | 1,074 | 1,784 | 1.2% | 4.8 to 5.8; 8.2 to 11.7 | 1.73 |
| Lattice accounts | 1052966998 | 1,192 | **2,784** (735) | 3,707 | 8.5% | 5.6 to 6.1; 8.7 to 11.5 | 1.15 |
| The same on 0.4.1 | | 1,165 | 3,936 | 8,295 | 31.5% | 7.6 to 9.6; 11.7 to 16.9 | 2.04 |
| Blocks of 250 ms | 3050494429 | 613 | **1,397** (490) | 2,408 | 1.5% | 4.8 to 6.1; 7.6 to 12.4 | 1.17 |
| The same on 0.4.1 | | 640 | 1,296 | 1,909 | 1.9% | 4.8 to 6.2; 8.0 to 10.4 | 1.13 |

| While a wave is down: ms after due; half; 90%; the last | The migration run | On 0.4.1 | Lattice accounts | On 0.4.1 | Blocks of 250 ms | On 0.4.1 |
|---|---|---|---|---|---|---|
| Has the draft and its batches | 56; 61; 83 | 60; 66; 101 | 203; 236; 339 | 143; 170; 196 | 103; 123; 150 | 55; 70; 85 |
| Has verified and executed | 74; 88; 201 | 78; 98; 226 | 237; 320; 591 | 167; 208; 452 | 123; 144; 246 | 74; 94; 225 |
| Sends commit | 150; 163; 240 | 172; 185; 290 | 538; 584; 673 | 378; 416; 564 | 212; 237; 324 | 188; 205; 304 |
| Has the certificate (the limit is 120) | 218; 232; 310 | 247; 262; 358 | 630; 681; 797 | 518; 552; 645 | 297; 320; 405 | 272; 290; 369 |
| Has stored the block | 227; 246; 340 | 256; 275; 397 | 658; 712; 920 | 534; 575; 691 | 305; 330; 463 | 280; 300; 406 |
| Blocks a second | 2.00 | 2.00 | 1.68 | 1.56 | 3.64 | 2.80 |
| Computing in the node; outside it; idle | 18%; 18%; 58% | 19%; 18%; 55% | 39%; 27%; 23% | 42%; 25%; 24% | 24%; 25%; 44% | 23%; 23%; 47% |
| The last tenth to prepare lost most to: batches; executing | 16%; 75% | 19%; 75% | 33%; 61% | 34%; 61% | 47%; 44% | 34%; 61% |
| Of their core, their hosts withheld | 21% | 25% | 17% | 15% | 16% | 17% |

A late block of the new build stays due at its old time, by [its arrears](cycle.md#arrears), and one of 0.4.1 does not. So where blocks are late, the two builds' times after due cannot be compared, and the blocks a second can.

**What stands in the way on one core:**

- **The migration run** is 1.3 times its limit, and its machines mostly wait. With a wave down, a quorum needs nearly every live voter, and the last tenth execute on hosts that withhold a fifth of their core. That makes the certificate 98 ms late.
  With all up and classical votes, two seconds have a p99 of about 835 ms. The rest is single slow blocks, the 0.5 to 0.8% of payments that miss a block, and the 0.9% that clients send again.
- **With lattice accounts the machines are busy.** The node takes 39% of the core, sending and the tunnels 27%, and the host 9%. While a wave returns, 14% is idle. The slowest voters then need over half a second to verify and execute, and the chain makes 1.4 to 1.7 blocks a second.
- **Blocks of 250 ms gained nothing in the tail, and this pair is worse than 0.4.1's.** A certificate takes about as long as the interval. We keep 3.6 blocks a second where 0.4.1 keeps 2.8, which shortens the median by 4%. The new build's worst ten seconds are those of the silent loss.
- **A return** takes a fifth less time than on 0.4.1 in the migration run, and misses its target by 1.4 s at the median. [Its phases](returning.md#what-is-left) are loading the state, redoing blocks and claiming the seat.

### What they showed on four cores

The build is 93dd5be7, which has [the fixes for a load's first seconds and for silent nodes](first-seconds.md). One set of machines with IFMA made these runs, on hosts that withheld 1 to 5% at the median and about half at the worst.
All passed their audit and lost nothing. Only the singly signed row was run beside 0.4.1 again, 17 minutes later. The other two pairs are [above](#what-they-showed-on-four-cores-2).

| Three waves and both activations | Seed | Median, ms | p99 | Worst ten seconds (target) | Sent again | Each wave votes again, s: half (the last) | The most that a return raised the p99 |
|---|---|---|---|---|---|---|---|
| 12,000 singly | 2083614695 | 752 | 1,460 | 1,998 (2,000) | 2.3% | **4.1** (6.6); 3.8 (7.8); 3.7 (5.2) | **1.65 times** |
| The same on 0.4.1 | | 1,145 | 19,449 | 24,238 | 29.5% | 6.9 (14.6); 6.2 (15.1); 6.9 (16.0) | 1.20 |
| 65,000 through gateways | 1755579026 | 643 | 1,111 | 1,379 (1,500) | 1.6% | **6.1** (8.7); **6.3 (21.2)**; 6.0 (9.3) | **1.21** |
| 200,000 in bulks | 1799207983 | 639 | 971 | 1,243 (2,000) | 1.0% | 9.3 (11.9); 7.4 (**26.0**); 9.9 (**22.5**) | 1.11 |
| 10,000 credit transfers | 1600878406 | 1,688 | 2,696 | **3,738** (3,000) | 7.3% | 5.8 (21.9); 7.5 (17.2); 5.5 (6.9) | 1.06 |
| The stretches, with one killed wave in 66 s: 18,000 singly | 736668935 | 1,136 | 2,256 | **2,574** (2,000) | 3.5% | 4.8 (11.9) | 0.81 |
| 400,000 in bulks | 4105880791 | 758 | 1,593 | **2,754** (2,000) | 3.3% | 11.4 (31.2) | 0.79 |

| While a wave is down: ms after due; half; 90%; the last | Singly | Singly, 0.4.1 | Gateways | Bulks | Credit transfers | 18,000 singly | 400,000 in bulks |
|---|---|---|---|---|---|---|---|
| Has the draft and its batches | 133; 157; 204 | 121; 184; 236 | 69; 74; 98 | 67; 73; 125 | 78; 94; 139 | 223; 325; 436 | 79; 83; 109 |
| Has verified and executed | 144; 178; 267 | 147; 215; 333 | 90; 106; 220 | 99; 120; 231 | 112; 140; 266 | 263; 376; 581 | 134; 154; 212 |
| Sends commit | 242; 250; 282 | 329; 359; 426 | 168; 178; 239 | 176; 184; 233 | 213; 224; 280 | 512; 553; 601 | 215; 222; 236 |
| Has the certificate (the limit is 120) | 334; 354; 410 | 477; 515; 604 | 227; 236; 276 | 232; 240; 281 | 274; 285; 328 | 621; 642; 686 | 266; 272; 286 |
| Has stored the block | 348; 378; 506 | 492; 539; 675 | 234; 247; 341 | 237; 250; 423 | 290; 312; 431 | 637; 666; 929 | 276; 302; 472 |
| Blocks a second | 2.00 | 1.48 | 2.00 | 2.00 | 2.00 | 1.78 | 2.00 |
| Computing in the node; outside it; idle | 29%; 14%; 52% | 31%; 14%; 50% | 12%; 14%; 68% | 17%; 9%; 69% | 14%; 16%; 65% | 39%; 18%; 38% | 29%; 12%; 56% |
| Mbit/s sent: half; the most | 358; 446 | 363; 523 | 71; 177 | 146; 212 | 131; 269 | 533; 657 | 283; 426 |
| The last tenth to prepare lost most to: batches; executing | 63%; 32% | 82%; 16% | 14%; 76% | 25%; 70% | 39%; 55% | 78%; 19% | 21%; 74% |
| Cores that their hosts withheld | 0.63 | 0.36 | 1.02 | 0.61 | 0.98 | 0.44 | 0.32 |
| Payments that missed a block | 4.2% | | 4.8% | 0.9% | 12.5% | 42% | 0.8% |

| With no wave, and lattice payments signed singly | The overload (731158310) | The halt (1507894205) |
|---|---|---|
| The load | 14,000, 40,000 and 14,000 a second. Clients give up after 0.1 s of `busy` | 14,000 a second, with two waves frozen for 30 s. Clients give up after 5 s |
| What was answered | 20,199 a second at the height, at a p99 of **5.6 s** | All that the nodes had accepted |
| Sent again | 18.4% | 14.5% |
| The backlog is gone after, s | 4.8 | 12.4 |
| Waits are normal after, s | 1 | **25**. Two seconds have a p99 of 1.5 s or less after 12 |
| With all up: has its batches; has the certificate, at the median, ms after due | 203; 401 | 196; 358 |
| Blocks a second; idle; Mbit/s sent at the median | 1.56; 36%; 563 | 1.77; 43%; 464 |
| The last tenth to prepare lost most to batches | 73% | 81% |
| Payments whose pass was declined | 10% | 37% |

**What stands in the way on four cores:**

- **The three rows of plain payments meet their worst ten seconds,** and the singly signed one only by 2 ms, so another run may miss. Their p99s are 1.3 to 2.0 times the limit. The first two seconds of the singly signed load now have a p99 of 1.2 s, where they had 3.0.
- **0.4.1 took 24 s here and 2.5 s in the last pair,** with the same load. This time it fell behind after the silent loss. So one pair says little of how large the gain is.
- **Credit transfers** miss in the six seconds around the silent loss, whose p99s are 3.8 to 4.2 s. Of the other 94 stretches of two seconds, two are over 3.0 s. A transfer needs two blocks and two reads, so it can meet a silent node four times.
  Mending the gateways' trust took 0.6 s off, on other hosts, and no transfer was rejected. What remains of that spike is not traced.
- **At 18,000 a second and in an overload, blocks wait for batches** while the links carry over half of their 1 Gbit/s and a third of the processor is idle. Blocks then come late, and four payments in ten miss one.
- **After a halt** the nodes first settle what they had accepted, and the chain has only 6,000 a second to spare for that and for what clients still try. Over a third of the payments are passed to peers that are full too, and decline them.
- **400,000 a second in bulks hold with a wave down,** at a p99 of about 1.05 s. The miss is the two seconds in which the wave is killed.
- **A wave's median meets its target or misses it by at most 0.3 s, and its last often misses.** Single validators took over 20 s in three of the six waves through gateways and in bulks. Each of the seven that missed its target was on a host that withheld 1.0 to 1.9 of its four cores meanwhile.

### What they showed with 500 validators

The run is the one [above](#what-they-showed-with-500-validators), with the same seed, and the new build is b5b97620. One set of machines made the four runs in this order. We added the second pair because the first showed 0.4.1 ahead.
All passed their audit and lost nothing.

| | The new build | 0.4.1 | The new build | 0.4.1 |
|---|---|---|---|---|
| The median; the p99, ms | 731; 2,882 | 705; 1,537 | 709; 1,895 | 703; 2,471 |
| The worst ten seconds (the target is 2,500) | **3,535** | 1,794 | 2,381 | **3,175** |
| The p99 while the wave is down; while it returns | 1,314; 3,346 | 1,340; 1,709 | 1,304; 2,257 | 1,257; 2,996 |
| The wave votes again, s: half; the last | 9.6; 15.0 | 14.5; 31.0 | 7.5; 25.2 | 17.4; 32.3 |
| While it returns: has its batches; has the certificate, at the median, ms after due | 307; 817 | 90; 362 | 101; 393 | 71; 350 |
| Blocks a second then | 1.07 | 1.76 | 1.76 | 1.60 |
| Computing in the node; outside it; withheld; idle | 19%; 49%; 10%; 21% | 18%; 46%; 6%; 29% | 17%; 47%; 8%; 27% | 18%; 46%; 6%; 29% |
| Bytes received for each byte of a payment | 8.4 | 6.3 | 8.9 | 6.3 |

**No gain in the wait is shown here, and the target is met in one run of two.** The earlier 20.8 s, and 0.4.1's 31.6 s, did not recur with either build, so these runs do not show that our changes removed them.
The loss itself costs little. The worst seconds are those of the return, when 145 validators open links to 499 peers each, and half of every machine goes to the kernel and the tunnels. The wave is back in about half of 0.4.1's time, and a validator receives a third more bytes.
