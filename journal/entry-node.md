# What an entry node pays for a transfer

## The problem

A node paid 21 µs more for each transfer that it admitted than for one that came in a peer's batch. A profile of one entry node showed that
most of it is paid by the request and not by the transfer. A client sends about 200 requests a second. Each woke the API's thread, then the
checking thread, then the API's again, then the consensus thread. And each was verified alone: at 600 transfers/s that is three signatures
at a time, at the price of single ones.

## The choice

The lane takes transfers only at its flushes, so a verdict is needed no sooner than the next one. The replica says when that is, and the oldest
unchecked transfer waits for half of the time that it has to spare, less 15 ms, and at most 50 ms. A fixed pause between checks would save as
much, but adds itself to the wait of every transfer that arrives just before a cut. The checking thread now also hands its verdicts on itself.

Four validators on loopback, protocol version 3, all load through one of them, 9 s a run, two runs a cell. It is one binary with the longest
wait set to 0 or 50 ms, built with thin LTO in 16 units. The machine had a load average of 55 on 32 cores, so every figure is high.

| µs of processor a transfer | 600/s, at once | 600/s, gathered | 8,000/s, at once | 8,000/s, gathered |
|---|---|---|---|---|
| The checking thread | 67, 73 | **40, 38** | 21.4, 18.8 | **12.2, 11.7** |
| The consensus thread | 26, 28 | 19, 16 | 3.5, 3.2 | 2.5, 2.6 |
| The API's thread | 96, 98 | 111, 85 | 12.0, 9.5 | 10.0, 9.8 |
| The whole entry node, beyond a node with no clients | 168, 177 | 145, 121 | 27.9, 22.2 | **15.8, 15.4** |
| The clients' p99, ms | 567, 563 | 551, 566 | 596, 684 | 658, 686 |

The waits differ less between the two than between runs. Whether the 15 ms suffice on a starved core has not been measured.

The entry node's executor takes 6 to 7 µs a transfer where the others' take 13 to 14, since the ledger remembers what admission has verified.

## Receipts

A receipt's path is 32 bytes for each level of the block's tree. One request's payments lie side by side, so the first attempt let each path
leave out what it shares with the one before (`ca0a1be`). The node still copied every path, and the client still hashed it. Now a frame has one
proof, from which the client rebuilds each receipt's own path. For 256 payments the whole answer is under 12 bytes a payment.

## At high rates

Five validators ran on loopback, and the client saw them as 150 entry nodes. One got the busiest node's fifth, and had a core of its own. Other work
kept the load average at 80 to 380, so the builds settled different numbers of payments, and no wait from these runs is quoted.

| Step | Before | After |
|---|---|---|
| An Ed25519 signature; a key, timed alone | 29; 28 µs | 11; 9 µs, with aws-lc |
| Requests a second to one node, under heavy load | About 90, calculated | About 25, in the failover's test |
| The client at 100,000 payments/s in bulks, ms of processor a second | 1,679, and 86% settled | 953, and all settled |
| Bytes a second to the client in that run | 7.0 MB | 2.0 MB |

The last two rows are one run each, and show the first two changes and the joint proof together. With 8,000 payments/s of its own in bulks, the
busiest node then spent 26 ms a second on the API's thread and 29 on checks, against 193 in the executor. So neither it nor the client is the limit.
[The window](admission.md#too-soon-busy) was.

A load run kept its rows in one vector, which doubled under the lock that every receipt needs. That was found by reading, and its pause was not measured.

## What is left

The API's thread costs about 300 µs a request at a low rate, whatever the request holds. A request's head and body seem to leave in two packets:
the busiest node got 220 a second for about 100 requests. The bytes that a client sent are still decoded, and encoded again for the batch.

The client's pauses add about 2 ms to a calm wait, by calculation and in the timed simulator. Certificates come from two near nodes, 40 ms ahead of
the receipts that make the tail. Neither was changed.

## Handing transfers back

A node that its peers do not hear kept its clients for up to 30 s. The first rule handed back only when none of the node's transfers had
committed for five blocks. A check with real clients broke it at once: they also send to other nodes, so some of the node's transfers kept
committing. Handing back everything after five blocks would instead turn a backlog into a storm of resends. The two differ in order: a backlog
lets earlier transfers through, and other nodes carry later ones.

## When a node gives up, exactly

| The node | It notices | It takes transfers again |
|---|---|---|
| Is cut off from its peers | When no block has come for 2 s and two block times, and it hears nothing from over two thirds of the weight | When that ends |
| Hears its peers, but is not heard | When five blocks and 2 s have gone by without any transfer that it offered | After ten blocks |

Transfers that clients also sent elsewhere can hide the second case. So any one transfer that has waited five blocks
and 2 s also gets `undecided`, unless one of the last two blocks held a transfer that this node offered no later, as in a
backlog. The node then stays open.
