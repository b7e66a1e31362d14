# Votes on their own connections

**Problem.** A round of commit votes does no work on payments. On 150 machines it took 62 ms in the main job, and 105 to 165 ms under load, where the distance needs 40.
Votes shared a socket with batches, and so waited behind whatever the kernel had taken, behind each lost packet of a batch, and for its congestion window. They also shared a thread, which decoded and hashed every copy of every batch.

**Decision.** A link between two validators has a second connection, which the replica's thread reads and writes itself. A data thread has the rest of the mesh. `vote_links = false` in `KEYTURN_TUNING` gives the design of release 0.4.1.

## How the second connection is proved

| Option | Why, or why not |
|---|---|
| A second link, with its own hello | It takes two more signatures at each end, and the validator's may come from a remote signer or take 20 ms. Two links could also prove different keys |
| A secret that the first connection hands over | Whoever answers at the address would learn it |
| **A tag from the first TLS session's exporter, with the second one's as its context** | Only the two ends of the first session can derive it, it is worth nothing on any other connection, and it is as post-quantum as the key exchange |

The end that was called invites the other, so no call is made in vain: not to release 0.4.1, to a node with the switch off, to one that takes the caller for a guest, or to one that is still loading.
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
