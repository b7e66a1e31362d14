# Failover

**Problem.** A normal wait is 250 to 750 ms and the target for the 99th percentile is 1 s, so a transfer can afford
to miss almost no block. In a rolling restart, 30% of the entry nodes go at once, each holding about half a second of
transfers. A stopped or killed node resets its connections. One that loses power says nothing, and an ordinary HTTP
timeout cannot tell it from a node that is waiting for the commit.

**Choice.** Resending the same signed bytes is safe, so the client hedges, and looks for silence in two places.

- A node sends its response headers as soon as it takes a request. If they are later than its usual delay allows,
  and nothing else was heard from it, it is suspected.
- A node that has sent no receipts soon after the second commit since then is suspected too.

One request's verdict takes the node out of use for all pending and new transfers. They spread over the cheapest of
three random nodes, where cost is distance plus time since the node was last heard from, because nodes fail in
waves. The first request stays open, as its receipt is as good as any. Two commit streams from near nodes bring
each certificate, so a receipt does not wait a round trip for it.

**Measured.** 16 validators in the hybrid era on one machine, 12 of them 80 ms from the client through a delaying
relay, with no delay between validators. 3,000 transfers/s for 50 s, while five nodes were stopped, then five
killed, then five frozen. One run a row, on a development build of the client. Other work kept the machine's 32 cores
at a load of 50 to 270, so differences of under 100 ms mean little.

| Client | p50, ms | p99 | Worst ten-second p99 | Longest | Waits over 1 s, of 150,000 |
|---|---|---|---|---|---|
| A fixed 2 s timeout in place of both deadlines | 569 | 1,283 | 2,328 | 2,977 | 3,353 |
| Both deadlines; each certificate fetched after the receipt | 558 | 1,087 | 1,524 | 1,979 | 2,429 |
| Both deadlines and the commit streams | 521 | 1,023 | 1,236 | 1,806 | 1,738 |
| The same, with a returning node kept out for 4 s | 561 | 988 | 1,212 | 1,613 | 1,382 |
| The same again | 588 | 1,015 | 1,394 | 2,058 | 1,600 |
| With the budget below, on a later build of the client and a quieter machine | 443 | 792 | 871 | 1,456 | 267 |

Every transfer settled in every run. Three waves in 50 s is several times the density of the migration run.

**Wrong guesses.**

- Deaths were expected to make the tail. The seconds in which nodes came back were as bad. The probation was added on
  the guess that transfers sent to those nodes were the slow ones; it removed one of three such peaks, so most of
  that delay arises in the network, not at the entry node.
- The first guard against resending into an overload was to suspect at most half of the nodes at a time. On 150
  validators starved of CPU, with none down, suspects passed their probes and made room for new suspects: 535,000
  resends for 360,000 transfers, and a p99 of 13 s. Resends of requests that are still open now draw on a budget of a
  tenth of the traffic, which saves up one second's worth for a wave. Resends after a reset or an error stay free.
  On 40 validators confined to two cores, 45,000 transfers drew 135,000 and 159,000 resends of all kinds before, at a
  p99 of 20 and 22 s. Four runs with the budget drew 29,000 to 114,000, at 13 to 16 s. In the two that were counted by
  cause, under 5,000 were hedges, and the rest followed a "busy".

## One measure of health

**Problem.** On 150 machines, entry nodes that their peers did not hear kept their clients for 15 to 26 s, and nodes on
thin links held the p99 at 2.1 s. The client had separate rules for silence, for missed blocks and for a node's return, a
slow node passed all of them, and they were tangled with sockets and timers, so none could be simulated.

**Choice.** Failover is a state machine. A request is late once one that was sent well after it has its receipts, so no
node is late in a halt or when all are slow. Each fault is a strike. Strikes set how long a node rests (1, 4, 16, 64 s), and
for how many blocks it is then tried with one transfer at a time. At most half of the nodes are shunned. The probation of 4 s
above is gone, since a trial risks one transfer in place of a guess.

Hedging alone was rejected on paper: a copy that leaves after the missed commit also misses the next cut, so a slow node
must be avoided, not corrected.

**Predicted** by `keyturn-lab predict` on 25 validators, one run each. These are not measurements of real machines.

| Scenario | p99, ms | Worst ten seconds | Longest |
|---|---|---|---|
| `thin-links` | 900 | 945 | 1,439 |
| `unheard-entries` | 999 | 1,597 | 1,849 |
| `waves`, 50 s | 838 | 931 | 1,558 |

## Backlogs

**Problem.** An overload drew several resends for each transfer, and a halt ended in one giant block. The first guess was
hedges. Counted by cause, 90 to 95% of the resends followed a "busy": the same backlog was offered again every 200 ms.

| Change, by itself | Scenario | Without | With |
|---|---|---|---|
| A node that said "busy" gets only what it then held, and half more with each receipt | 16 validators offered 60,000/s for 6 s | 1,750,000 resends, p99 16.0 s | 247,000, 12.9 s |
| The same | 25 validators, 3,000 lattice transfers/s for 8 s | 34,800 resends, p99 6.1 s | 12,000, 4.6 s |
| From the start of a halt, all that is under way is kept within one window, which grows with timely blocks | 50 validators, a halt of 25 s | Largest block 25,800; longest wait 42.7 s, median 14.2 s | 9,000; 35.7 s, 18.4 s |

The window does not end the backlog sooner: 19 s after the first commit either way. It keeps blocks small and serves the
oldest first. Most of the time that is left goes to slow rounds of small blocks just after the links heal, which a client
cannot help.

**What failed.**

- A window that opened only at a halt's end did nothing, since nodes had admitted the giant block during the halt.
- No hedges at all while commits were 1.5 block times apart gained 4% on the lattice overload, within the noise, and was removed.
- Halving the budget to 5% took the longest wait of `unheard-entries` from 1.8 to 4.2 s. So the budget now applies only
  while blocks are late or bring this client no receipts.
- With little traffic, a resend met a second and a third unheard node, and waited 5.5 s. It now goes to the node that sent
  the newest receipt, if the one drawn has sent none lately.

## A busy node and quick blocks

**Problem.** With blocks of 50 ms, one validator settled 11,000 lasting payments a second on protocol version 5, and all of 50,000 on version 4. The first guess was the limit of 40,000 lasting references a second.
That limit only makes such a block small, at 2,000 payments, so the node soon says "busy". The client then sent it nothing for 200 ms, and three blocks in four stayed empty.

**Decision.** The pause is at most 0.4 of a block's time, which leaves the default pace as it was. Release builds took turns on a busy machine, three times each. Each run sent bulks of 16 for 6 s, and waited 3 s more.

| Offered a second | Before | After |
|---|---|---|
| 25,000: settled, of 150,000 | 96,000 to 101,000 | All |
| Their median wait | 3.5 to 3.6 s | 49 ms |
| 50,000: settled, of 300,000 | 98,000 to 103,000 | 269,000 to 270,000 |
| Their resends | 43,000 to 48,000 | 130,000 to 135,000 |

One node still takes only about 30,000 a second, since it holds less than a full block. The test is `a_busy_node_gets_more_in_time_for_the_next_block_however_quick_that_is`.

## New transfers after a halt

After a halt of 40 s, new transfers queued behind 120,000 others. They now pass the backlog. In `predict halt` with 40 validators, their waits fell from up to 8 s to 3,
and the backlog ended at the same time, 10 s after the split healed. A first window of 32,000 in place of 12,288 ended it a second later. About 6 s of the 10 are
the network's capacity.

The slow rounds after a halt, blamed above on the network, were mostly the simulator's fault: it delivered dials that had been given up, and each replaced a good link.

## Fewer rules, and silence found sooner

**Problem.** Entry nodes now limit what they take and keep it until it has an outcome, so some of the client's guards could be spare. Each was
switched off by itself in `keyturn-lab predict`, one run each: a halt of 32 s on 33 validators, and 10 validators offered 9,000 (`overload`) or 6,000
lattice transfers a second. Two seeds of the unchanged overload differ by a sixth in resends.

| Rule | With it | Without | Verdict |
|---|---|---|---|
| The backlog's window | Halt: normal after 2 s, 14,000 resends | 6 s, 52,000 | Kept |
| Strikes are forgotten at a halt's end | The same | 5 s, 35,000 | Kept |
| A busy node gets only what it has room for | 6,000/s: p99 6.9 s, 41,000 resends | 13.7 s, 271,000 | Kept |
| At most half of the nodes are shunned | The same | p99 8.1 s | Kept |
| Slow nodes are used when all others are full | Overload: normal after 4 s | 8 s | Kept |
| A resend goes to a node that has brought receipts | A quiet client's story: longest wait under 3 s | 5.5 s | Kept, as a filter of the usual choice |
| The budget for copies | Overload: 56,000 resends, p99 22.0 s | 72,000, 21.9 s | Replaced: a busy client copies only if another node brings receipts |
| The room is at least what the node answered a block | The same | 42,000, 21.8 s | Removed |
| At most 8,192 on their way to a node | The same | The same | Removed |
| Nodes that say "stalled" just after a halt are excused | The halt above | The same | Removed |

**Silence.** A model of 150 entry nodes under 3,000 transfers/s has 30% of them go silent, 80 ms from the client. Blocks keep their pace, so it shows the
client's part alone. The worst moment is just before a tick: all that the nodes hold is lost, and must be resent within 210 ms to make the same block.

| Change, added to those above | p99 of ten seconds, silent 30 ms before a tick | 5 ms before |
|---|---|---|
| None | 1,097 ms | not run |
| An answer no longer restarts the whole patience, since it shows life only as of a round trip earlier | 944 | about 1,030 |
| The slack is 80 ms, not 120 | about 880 | about 910 |

Probing the nodes that hold transfers was the first guess, and gained under 20 ms: every 100 ms at 2.5 times the probes, or only once another node
is found silent. Quiet nodes hold too few transfers to matter.

| `predict`, worst ten seconds in ms | Before | After |
|---|---|---|
| `power-cut`, 48 validators, four seeds | 972, 1,266, 1,152, 1,474 | 939, 1,233, 1,113, 1,453 |
| `waves`, 33 | 899 | 857 |
| `thin-links`, 25, two seeds | 904, 912 | 868, 888 |
| `starved-cores`, 33 | 1,037 | 898 |
| `unheard-entries`, 25, two seeds: longest wait | 1,875, 1,813 | 1,884, 1,820 |
| `halt`: seconds until normal | 2 | 3 |
| `overload`, two seeds: seconds until normal | 4, 4 | 7, 4 |

The power cuts stay above a second because blocks come late after them (gaps of 0.8 to 1.2 s), which no client can mend.

On real processes nothing changed beyond the noise. Ten validators on loopback took 3,000 transfers/s on a busy machine, while three were frozen for 8 s and
then restarted. In three runs each, the p99 of the ten seconds around the freeze was 591 to 635 ms before and 581 to 613 after, against about 580 in the calm.

## Old payments first, and little sent in vain

**Problem.** On 150 machines at 12,000 lattice payments a second, the chain carried the whole rate. Yet the clients sent 60% of the payments again, and the busiest node's client had a p99 of 24 s. After an overload on one machine, a client left two of four healthy nodes unused for 25 s.

The model in `failover/tests/crowded.rs` has 40 nodes with windows like those of 0.4.1, and blocks that take 3,000 payments a second. When 30% of the lanes miss each block at 90% of that rate, the old client sent 62 to 66% again there too. About a third of those were copies, and the rest followed a "busy".

| Cause | Now |
|---|---|
| A refused payment paused for up to 2 s, and new ones took the room meanwhile | It waits by its age, with no pause. Only an opening still pauses, since its "busy" may be about itself |
| A busy node got half more with each block, and refused that | It is refilled by three quarters of the gap in each round trip. Beyond what it has held, the steps start at a 32nd |
| A node was late if any one later request had been answered | The margin grows by as much as the median node's wait exceeds two blocks. Strikes add up only in calm times |
| Every node that missed two blocks had its payments copied | Such copies have a budget: what is open, and then 2% of the receipts. Silence may take twice that, so that a wave is still left at once |
| After an overload, new payments queued behind the backlog until it was gone | They pass it while they are under 80% of what is answered. The backlog gets a window that halves when nodes queue |

| The model, seeds 3 to 6 | Before | After |
|---|---|---|
| 30% of lanes miss each block, and one node is hot: sent again | 62 to 66% | 8 to 9% |
| Its median wait; p99; longest | 1.6; 3.3 to 3.5; 9 to 15 s | 0.8; 2.6 to 2.7; 4.1 to 4.7 s |
| 40% miss each block: sent again | 62 to 64% | **10 to 12%** |
| A lasting overload of 1.4 times: sent again | 49 to 51% | 7 to 9% |
| The busiest node drops all it takes: p99; longest | 3.3 to 3.4; 9 to 15 s | 2.4 to **4.3**; 6 to 8 s |
| After 30 s of twice the capacity, at 70%, giving up after 5 s: until waits are normal; the backlog is gone | 17; 7 s | 2 to 3; 6 s |
| The same after a halt of 30 s | 11 to 12; 6 to 7 s | 1 to 2; 6 s |

The steps were chosen on seeds 0 to 2. Strict order alone cannot give normal waits in 5 s: five seconds of payments are still queued, and drain at 30% of the capacity.

Four real nodes of 0.4.1 shared one core, and answered 2,900 lattice payments a second. One run of each `load` offered 6,000 a second for 15 s, and then 1,700, with `--give-up 5`.
The old one sent 54,800 again, and its waits were normal after 18 s. The new one sent 19,600 again, of which 8,100 were copies, and needed **7 s**.

**Not settled.** A lone node of 0.4.1 was offered 4 million payments in bulks within 8 s, on a very busy machine, once with each client. The new one sent 2% again and the old one 32%, but it needed 26.8 s against 24.1.
That may be noise, or the window, which still paces a backlog when nothing new comes. Lifting it then gained 0.3 to 0.4 s of 14 in the model and took a lasting overload's resends over 5%, so it stays.

**What failed, in the order tried.** Each figure is of the first row above, on one seed.

| Try | Result |
|---|---|
| The oldest first, and a busy node's limit grows by a 32nd and then doubles each block | 43 to 58% again, at a p99 of 10 s. The oldest payments were the probes, and so earned the longest pauses |
| One small request at a time to a node that has said "busy" | **700 to 2,300%.** The whole backlog went to whichever node had not said so lately. A backlog now reaches every node in steps |
| That mended, and no copies while the network is slow | 12 to 23%, of which 9 to 13 were still copies. Hence the budget |
| The budget | 4 to 8%, but the p99 rose to as much as 6.8 s. Half of the nodes rested, and the others' windows were too small. A backlog now shortens every rest to a second |
| Steps that shrink near what the node held at its "busy", also once it has taken more | A lasting overload stayed at 95% of the capacity for good |
| Free copies after four blocks with no receipt | The dropping node's p99 fell to 2.4 to 2.8 s, but 11% went again. Not kept |
| Letting the last two seconds' payments pass the backlog too | Waits were normal after 6 to 7 s, and not 2 to 3 |

**Not built: naming a payment by its hash.** That saves bytes only where the next node has the payment already. A refused payment is nowhere, and a wave's copies are about 0.4% of the traffic (calculated: 30% of 0.7 s, once a minute).
Python sends one request at a time, so it asks a node that has refused with an empty request, which 0.4.1 answers too. Its calls wait in a line by age, and a call that a silent node holds up keeps the line for only 250 ms.
