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

A receipt's path is 32 bytes for each level of the block's tree. One request's payments lie side by side, so each path can leave out what it
shares with the one before. For 1,024 payments the answer falls to under a third. A proof for all of them at once would be smaller still, but
each receipt must stand alone in the end, and this form decodes to exactly the old one.

## What is left

The API's thread costs about 300 µs a request at the low rate, whatever the request holds: HTTP/2, system calls and caches that are cold after
each sleep. Only fewer, larger requests lower that. The bytes that a client sent are still decoded, and encoded again for the batch; in the
profile, copying was about a twentieth of the entry node's time.

## Handing transfers back

A node that its peers do not hear kept its clients for up to 30 s. The first rule handed back only when none of the node's transfers had
committed for five blocks. A check with real clients broke it at once: they also send to other nodes, so some of the node's transfers kept
committing. Handing back everything after five blocks would instead turn a backlog into a storm of resends. The two differ in order: a backlog
lets earlier transfers through, and other nodes carry later ones.
