# Votes on their own connections

**Problem.** A round of commit votes does no work on payments. On 150 machines it took 62 ms in the main job, and 105 to 165 ms under load, where the distance needs 40.
Votes shared a socket with batches, and so waited behind whatever the kernel had taken, behind each lost packet of a batch, and for its congestion window. They also shared a thread, which decoded and hashed every copy of every batch.

**Decision.** A link between two validators has a second connection, which the replica's thread reads and writes itself. A data thread has the rest of the mesh. Commit ffb91da8 is the last with the design of release 0.4.1, behind `KEYTURN_TUNING="vote_links = false"`.

## How the second connection is proved

| Option | Why, or why not |
|---|---|
| A second link, with its own hello | It takes two more signatures at each end, and the validator's may come from a remote signer or take 20 ms. Two links could also prove different keys |
| A secret that the first connection hands over | Whoever answers at the address would learn it |
| **A tag from the first TLS session's exporter, with the second one's as its context** | Only the two ends of the first session can derive it, it is worth nothing on any other connection, and it is as post-quantum as the key exchange |

The end that was called invites the other, so no call is made in vain: not to release 0.4.1, to one that takes the caller for a guest, or to one that is still loading.
A validator has one vote connection at most, so the least number of open files stays as it was, and guests' limits are untouched. If its keys stop counting, the whole link closes, and comes back as a guest's.

A link is usable before it has its second connection. Waiting for both would have added two round trips to each start, and would have cut off a node behind a proxy that spreads calls.
But a request to a relay must not overtake the one before it. So each end says on the first connection that its votes have moved, and the other reads the second only from then on.

## What the threads share

- The replica's orders go to the data thread in one queue, and it encodes the batches. Its news comes back in another, and it stops reading while 4 MiB wait there.
- Sync's requests and responses go from the data thread straight to the server and the executor.
- A pass counts as unsent from the moment of its order. A node would otherwise go on passing to a link whose queue it cannot see yet.
- With `uplink_mbit_s`, votes wait only for each other, and their bytes come out of the data's share. The line is then overdrawn by one piece of 32 KB at most.
- Each connection has the link's allowance. So a liar can have a node read 4 MiB a second more than before, and a throttled one 1 MiB. The vote connection's ration does not grow with the load.

## Marks

A draft now overtakes the batches that it names. A node whose data is only late would pull them, blame their lanes, and replace its relays, and each of those sends the same bytes again.

| Option | Why, or why not |
|---|---|
| The draft's sender follows it with a mark on the data connection | It restores the old order, but that covered only this one sender. Most batches come from others |
| Every relay and lane sends a mark for each draft | That is as many messages as a phase of votes, in every block |
| Wait while any bytes arrive | Under load they always do, and a sender with a starved data thread sends none |
| **Ask for a mark just before pulling** | It costs nothing while batches are in time, and the mark also passes through this node's own data thread |

The peer answers twice: with the mark, and among its votes with word that the mark is on its way. Without that word a dead peer would look like a slow one. The question leaves a round trip before the pull is due, so a near peer's answer costs no time.
A liar can say the word and keep the mark. That costs the time which a pull is allowed, 100 ms and twice the last block's cost, and at most a block time. Such a lane is then distrusted, and no longer asked.

## What it gains

These are predictions, and the simulator has misled before. Its two connections share one queue at the machine's link, and its threads have no priorities.
The load is more than the network carries: `keyturn-lab predict power-cut --validators 64 --cores 4 --rate 12000 --accounts lattice --seconds 6 --crowded 10`. Each cell has seeds 1, 2 and 3.

| | Median from a commit vote to the certificate, ms | Median wait, s | p99, s | Batches that a validator pulls a block |
|---|---|---|---|---|
| One connection and thread | 122; 253; 139 | 3.6; 5.0; 3.7 | 7.2; 9.0; 7.8 | 0.15; 0.14; 0.18 |
| **Vote links and marks** | 133; 81; 94 | 4.2; 3.6; 2.6 | 9.3; 7.9; 5.9 | 0.16; 0.02; 0.42 |
| Vote links and no marks | 63; 85; 61 | 2.9; 3.6; 2.8 | 6.3; 7.3; 5.6 | 0.58; 0.98; 0.63 |
| Vote links and marks, with no `PUT_OFF` and no cost in `relay_silence` | 121; 92; 58 | 4.1; 4.9; 3.9 | 7.5; 9.5; 6.5 | 0.28; 0.45; 0.44 |

- Vote links shorten the round of commit votes in two seeds of three. The waits overlap, so that gain is not established.
- **Marks cut the pulls to a quarter, and did not shorten the wait.** It was shorter without them in all three seeds, clearly so in one. A stand-in may be quicker than a relay whose link is full. They stay, since a node whose own link is the slow one would otherwise fetch each block twice, and blame honest lanes. Their patience is the first thing to try on machines.
- With 150 validators, before the credit and in one seed of 8 s, that round took 151 ms and then 119, and the p99 went from 8.5 to 4.8 s.
- Under a light load the vote links cost a little: with `waves --seconds 24`, 150 validators of one core had a p99 of 867 ms and then 887. With `calm --validators 64 --seconds 4` it was 813 and 809.

Real processes have run only once, side by side on a machine with a load average of 150 to 185, in a debug build: `bench migration --validators 4 --seconds 30 --no-waves --suite lattice --rate 1000 --accounts 2000 --round-trip-ms 80 --mbit 60 --mtu 9000`.
The median wait and the p99 were 920 and 1,573 ms with one connection, and 942 and 1,585 with two. Nothing was lost. So that showed no gain. Those links dropped packets, and a second connection does not pass a queue in the network.

## What stays

A review had named four rules that vote links should make needless. None was deleted.

| Rule | Why it stays |
|---|---|
| `PUT_OFF`, and the cost in `relay_silence` | Without both, the median wait was longer in two seeds of three, above. Votes and batches still share the cores and the machine's link |
| `HEAVY_TICKS` | It keeps verifiers busy in a small committee, and has nothing to do with links. It was not measured again |
| Votes that overtake batches in a link's queue | A peer of release 0.4.1 and a guest have one connection, and sync's requests need it too |

Lower priorities for other threads, and pacing, were not tried.

## With 500 validators

This is calculated, and was not run. A node has 499 more sockets, and makes 499 more handshakes at its start, which take about 0.25 s. It calls 16 peers in each tenth of a second, so that is spread over 3 s at most.
Both connections are pinged every 16 to 32 s. That is about 80 more small messages a second, beside the 600 that [499 machines sent](one-core.md#499-validators), and it halves the time for which the way to a peer is quiet.
The vote connection of a new link is pinged three times in its first 8 s. None of this should move the stalls of that run, whose cause is not known.

## What failed

- **The data thread's decoder dropped a rekey's proof,** since it built each transfer with a function that erases that. The entry node then executed its own batch differently from its peers, and stopped.
  No seed could see it, since simulated peers shared the sender's batch. They now get what the decoder makes of it, and three stories of rekeys fail with that bug.
- A stand-in that was asked only after a liar's mark had stalled was asked at the same moment as the block was pulled. That doubled the pulls: 1,842 batches in 100 blocks, against 986 with no marks. The pull now waits for the stand-in, and it was 1,121.
