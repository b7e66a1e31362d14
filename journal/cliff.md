# The cliff

**Problem.** On 150 machines at 12,000 lattice payments a second with a wave down, any small handicap made waits run to 20 s, though the median machine was half idle. In bulks, 16% of the payments were sent again.

## What the timelines showed

These are the runs of dd3b99fd and ffb91da8 in [where the time goes](where-the-time-goes.md).

- **In the good runs, slow blocks make the waits.** We laid evenly spread payments over the real blocks' times, and let none miss a block. That gave a median of 1.02 s where 1.12 was measured, and a p99 no lower than the measured one.
- **One slow block turned every node's credit down,** from about 4,000 payments to about 170. A single payment that waited 2 s was enough, and the clients' backlog then kept the credit used up.
  In bulks, the p99 of those seconds was twice their median, and otherwise 1.4 times.
- **Refusing made the traffic come in bursts.** A commit freed credit at all nodes at once, clients filled it within a round trip, and lanes sent it in one tick. With four ticks, blocks alternated between 67 and about 15 MB for 40 s.
  Even the median node then waited up to 1.4 s for a draft's batches, also with all 150 up. A block of 59 MB whose batches had come early took 0.47 s.
- **Nodes that came back were flooded.** Each took 16 MB on trust, and clients sent their backlog there. What all nodes held rose from 23,000 payments to as many as 73,000.

So bursts made blocks slow, slow blocks kept the credit low, and the low credit made the bursts. The chain carried 10,000 to 12,000 a second in that state, and the backlog never drained.

**Wrong guesses.** We had suspected batches that expire, lost passes and clients' resends. Nodes received about as many bytes for each payment in the collapse as outside it, so none of those fed it.

## The design

| Part | Before | Now |
|---|---|---|
| An overload begins | When one of the node's own payments has waited 2 s | When batches are late and have come faster than blocks lately took them. Every node sees all lanes' batches, so all agree. Or when a node's own lane does not keep up for 1 s, or a payment has waited 4 s |
| It ends | When the node's credit is not used up | The same, once the network's is not either. A validator that has synced begins in it |
| Sending in an overload | At once | At an even pace: the credit in seven eighths of two blocks' time |
| The rate behind the credit | That of three blocks | It falls by at most an eighth a block. While blocks leave batches out it is a mean of about eight blocks |
| While blocks leave batches out | | The credit is a quarter less |
| A lane's window, with relays | 4 MB for all copies, or twice what it had carried | Its own limit, unless its links have shown a fault. Carriers could not send what they had accepted |
| A peer's passes go again | A block after they were due | When its link closes, or it has missed a cut and its votes |

Pacing costs a payment nothing. What is admitted after one commit is too late for the next draft anyway, and has a whole block's time until the one after.
`paced = false` turned it off, to compare.

## Figures

These are simulated by `keyturn-lab predict`, with lattice accounts. Each cell has one run for each seed.

| `power-cut --validators 36 --rate 2200 --mbit-s 150 --seconds 40`, seeds 1 and 2 | The p99, s | Sent again | Blocks a second |
|---|---|---|---|
| ffb91da8 | 2.3; 3.2 | 3; 4% | 1.75; 1.62 |
| New, with no pacing | 1.7; 4.7 | 2; 13% | 1.88; 1.27 |
| New | 1.7; 2.4 | 2; 6% | 1.82; 1.77 |

With twice what the links carry (`overload --validators 36 --rate 5000 --mbit-s 150 --cores 2`, one seed, an earlier form), the p99 of what nodes held fell from 8.3 to 4.1 s. Pacing raised the rate from 2,476 to 2,752 a second.

Those runs were made before [the cycle](cycle.md) was shortened. These are of the final form, beside 28cc2975, which has that work and none of this.

| | 28cc2975 | Now | Now, with no pacing |
|---|---|---|---|
| Twice what the links carry, for 20 s: receipts a second | 2,548 | 3,217 | 2,722 |
| The p99 of what nodes held, s | 8.1 | 4.1 | 3.7 |
| Twice what the cores carry, from idle, on three seeds: receipts a second | 5,485; 6,473; 6,373 | 5,705; 6,642; 5,823 | |
| The median of what nodes held, s | 1.7; 1.6; 1.7 | 1.4; 1.3; 1.1 | |
| Its p99 | 3.5; 3.0; 2.9 | 3.4; 2.9; 2.4 | |
| Seconds until waits are normal | 4; 4; 3 | 3; 2; 2 | |
| Sent again by the client | 17; 13; 13% | 17; 14; 11% | |
| The power cut above: the p99, s | 1.8; 2.1 | 2.0; 1.8 | |

So the shorter cycle alone keeps that power cut off the cliff. **An overload still misses its aims of 2.5 s and 10%.** One that hits an idle network finds 16 MB on trust at every node.
One run of real processes says nothing, since its load was up to 11 s late. None of this has run on separate machines.

## What failed

The figures are the p99 of what nodes held in `overload --validators 6 --rate 11000`, on three seeds. We let the load begin at a third of that rate, which the scenario does not do.

| The rate behind the credit | p99, s |
|---|---|
| The highest of three blocks, fading by a sixteenth, and a full credit while batches are left out | 5.2; 3.2; 3.0 |
| With a quarter less then | 4.3; 2.4; 2.6 |
| The highest of a running mean | 2.5; 2.9; 2.2 |
| A running mean alone | 1.9; 2.3; 2.2 |

Each node's share of three blocks swings widely, so the highest figures of all nodes added up to twice the chain's rate. But a mean alone grows slowly: an overload still showed eight blocks after its end.
It also served while blocks were merely late, as in the figures above, but a busy node's credit then grew by only 4% a block.
So it serves only while blocks leave batches out.

## Gateways' nodes passed to each other

With 65,000 payments a second through 40 gateways on 150 machines (28cc2975), blocks were stored 253 ms after they were due. Yet even the callers on quiet machines had a p99 of 1.39 s, about a block more than it takes to miss none.
Gateways choose near nodes, so about 30 nodes of one region took all the load. Each had over twice the committee's mean, and so passed its excess to its near peers, which were just as busy. They passed 2.7 MB a second, about 30% of the load, and spread nothing.

A lane now also keeps twice the mean of its near peers. This is `predict calm --near --bulk 20 --accounts lattice --rate 26000 --validators 63 --columns 3 --cores 4 --seconds 8 --crowded 15`, on seeds 1 and 2. It has not run on machines.

| | Missed a block | The p99, ms |
|---|---|---|
| Before | 6.3; 4.1% | 1,134; 1,062 |
| Now | 0.6; 1.1% | 914; 893 |

The rest of that run's tail was on the callers' machines. Where the host withheld 2.7 of 8 cores, the p99 was 1.87 s, and the load itself was up to 605 ms late. On quiet ones a gateway adds about 55 ms to the mean payment.
