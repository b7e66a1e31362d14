# Certificates on demand

**Problem.** Every client kept two streams of commits, each with every certificate. At one payment a second it downloaded 4.5 certificates for each, so about 180 clients filled a validator's link.

**Decision.** The streams bring certificates only while the client is busy: for 16 blocks after it has had eight transfers open. Otherwise they bring headers, and a receipt fetches its own certificate from a near node.
On seven hybrid validators, a payment a second then took 21.7 KB in all, where a certificate has 17.2 KB (one run).

Fetching on demand at any rate was rejected, since it adds a round trip to every wait, as [failover](failover.md) measured.

Failover must still know that blocks are coming, so it takes headers on a node's word. A header is verified after all if it comes faster than the chain's pace, changes the committee, or follows 16 unverified ones.
So a liar can hide a halt for 16 blocks, and cannot make every request seem late. Nothing is signed at an unverified height.

## Near nodes

A transfer went to the best of three random nodes. With four regions, all three are far 42% of the time. The three are now drawn from the nodes within 15 ms of the third nearest, so that a client still uses at least three.
A resend goes to any node, as before. `load --near` uses this. Its gain across regions has not been measured.

## A liar among a command's nodes

A command has no history from which to judge nodes, so it waited for each in turn: a second for a silent one at the first read, and about five blocks for one that swallowed the payment.

| Step | Now |
|---|---|
| The payer's account | Under version 5 an old state pays nothing twice. So two thirds of the nodes, and at least three, are enough, and the highest claim is tried last. Other reads still wait for all |
| Later reads | A node that has held one up is asked last for ten seconds. So it costs 400 ms once |
| Sending | What goes to a node that has yet to bring a receipt also goes to another. So does what goes to a node on trial, while few transfers are open. Files and tellers do this too |
| The warning of a frozen receiver | It runs beside the payment |

With blocks of 500 ms and four nodes behind proxies, `transfer` took 0.53 to 0.56 s on average. One proxy then hung, altered or refused each of its five routes in turn, for 14 payments each.
The worst mean was 0.68 s, for a certificate that never came, and the longest payment took 1.13 s. Files and gateways have not been timed so. A node that first serves and then swallows still costs a client with little traffic several blocks.
