# Thin links

**Problem.** At 100 Mbit/s the bare exchange of 150 validators had a p99 wait of 2.4 s in the hybrid era, and 1.9 s
even in the classical, whose bytes fill a twentieth of the link. Halving the bytes had not helped. The cause was unknown.

**Method.** 150 validators use up one machine's cores, so the search used a scale model: 50 validators at 33 Mbit/s
and 1,000 transfers/s, in [emulated regions](regions.md). A broadcast then holds a link as long as it does with 150 at
100 Mbit/s. A trial build logged each message as it left and arrived. Each row is one run of 40 to 60 s with no waves.

| Build | The link's queue | Hybrid p99, ms | Due to commit, ms | Blocks/s | Packets dropped |
|---|---|---|---|---|---|
| `64692f9` | 200 ms | 1,526 | 371 | 1.95 | 348 |
| Short proposals, the pace from drafts, evener lanes | 200 ms | 1,348 | 312 | 1.99 | 0 |
| The same | 30 ms | 2,937 (classical: 1,910) | 370 | 1.85 | 33,394 |
| **The same, paced to the uplink** | 30 ms | **877** (classical: 788) | 232 | 2.00 | 516 |

## The cause

The third row has the bare exchange's signature: a long tail in both eras, over a commit delay that hardly moves.
A broadcast is one small write to each of many connections. TCP paces each connection alone, so nothing paces their
sum, and the burst overflows the link's queue. A lost message has nothing behind it on its connection, so no duplicate
acknowledgement reveals the loss, and it waits for a timeout. The bare exchange itself was not run again, so for it this
is an inference from the likeness.

A deep queue drops nothing and still costs time. BBR sends the first two packets of a vote at once and the third some
milliseconds later, behind every other peer's first two. So all the copies of a broadcast ended together: the median
far vote took 82 ms and the 90th percentile 86, where a queue in order gives 40 to 80. A quorum gained nothing from
needing only two thirds, nor the leader from being first.

## The changes

- **The node paces the sum**, if `uplink_mbit_s` says to what. That cures both faults. Far peers go first, and those
  alike in random order.
- **A proposal leaves out its list of batches.** The list was 6 KB at 150 validators, or 72 ms of the leader's link, and
  grows with the square of the committee. The draft has already named the batches in 8 bytes each. A node that really
  lacks one must pull the list too, which [at first took a round trip of its own](separate-machines.md).
- **The pace follows the draft.** A proposal took 90 ms longer than half a round trip, so every leader looked late. The
  due times spread over 200 ms, 8% of batches missed their block, and the chain slowed to 1.95 blocks a second.
- **Lanes spread from 200 KB of egress on**, not 600 KB, and busy lanes no longer choose the same helpers.

The rate is a setting because a node cannot see it: its sockets take a whole burst at once. An estimate from the spread
of incoming votes was considered and not built, since faulty peers would have a say in it.

## On 150 machines

At 100 Mbit/s and 3,000 transfers/s, in the hybrid era, one run of 25 to 60 s each:

| Build | p99 not paced, ms | p99 paced, ms | Blocks/s |
|---|---|---|---|
| With the changes above | 2,737 | 2.3% had no receipt 10 s after the end | 1.8 and 2.0 |
| A lane's batch stays small; a paced link writes one message a turn (`f8a4b0f`) | 1,415 | 1,439 | 1.98 and 1.99 |
| **After a late block, transfers are spread as they come in** (`07e7e28`) | 1,241 | 1,160 | 1.99 |

The first row's backlog was [a loop at the busiest entry node](late-blocks.md). In the second, about 30 lanes sent a
second batch in many blocks. The last commit had come so late that only near lanes could be reached, and those just after
their cut. What is left is the link: a block commits 330 ms after it is due, against 200 at 1 Gbit/s, since the proposal and
two votes each hold it for about 50 ms. Pacing gains little on these machines, whose links seem to queue a burst and not drop it.

## Wrong guesses

- The scale model was taken to stand for 150 validators. It matches their votes, but its busiest lane has a third of the traffic.
- The first suspect was BBR's estimate of bandwidth on idle connections. It costs milliseconds, not seconds.
- The first emulator had a 200 ms queue that slowed the sender down, and 60 KB packets. It could show neither fault, so
  40 validators looked fine on it.
- A paced link wrote all that waited for a peer at once. So the leader's vote went along with its proposal, and in a model of
  a thinner link the last peers got that after the votes on it, and fell out of step.
- A lead that adapts to missed blocks was planned next. Once the uplink was paced, no batch in 1,813 reached its leader late.

## Pacing, in release 0.1

These are from before batches took relays, in a hybrid era with no waves.

| Every link is thin | p99 without `uplink_mbit_s` | With it |
|---|---|---|
| 150 separate machines at 100 Mbit/s | 1,241 ms | 1,160 ms |
| 50 validators on one machine at 33 Mbit/s and 1,000 transfers/s, with a 30 ms queue | 2,937 ms | 877 ms |
