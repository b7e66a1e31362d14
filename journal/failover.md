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
