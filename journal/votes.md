# How votes travel

**Problem.** A hybrid vote is 3.4 KB, so a certificate of 101 is 341 KB. Engines built for 64-byte
signatures pass certificates around freely. Before any product code, commonware's simplex was run with
hybrid votes on 150 processes: it sent 117 MB a validator a block and managed 0.42 blocks a second.
Altered to send each certificate to one peer, it held 2 blocks a second at 1.7 MB.

**Options.** These come from a bare exchange (real signatures and TCP; no disk, TLS, ledger or
timeouts) on 150 one-core machines, 80 ms between regions, 3,000 transfers/s, 40 blocks a row.

| Design | p99 wait, ms | KB sent a validator a block |
|---|---|---|
| Every vote to everyone; one batch a lane a block | 719 | 1,223 |
| The same with unsigned prepare votes | 707 | 725 |
| Votes to the leader, which sends out the certificate | 2,138 | 904 |
| The leader sends the block's body | commit p99 of 789, against 248 | 1,221 |

Lattice aggregation was looked at on paper. What exists either needs its own signature scheme rather
than FIPS 204, takes seconds to prove, or gives an aggregate no smaller than 101 signatures. Sampling
signers needs about 115 of 150 to prove two thirds, which is more than the plain certificate holds.

**Choice.** Every validator sends its own signed vote to every peer and builds its own certificates.
In a large committee they go [through relays](relay.md). A node that lacks a certificate asks one peer for it. Prepare votes stay signed: dropping that saves
two fifths of the bytes but 12 ms of the wait, and would make safety rest on the links.

**Wrong guess.** Collecting votes at the leader looked cheapest, since it sends the fewest bytes on
average. But the leader must then push 341 KB to 149 peers twice a block, through one link.
