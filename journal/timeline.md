# The timeline of one transfer

**Problem.** On 150 machines the cores were mostly idle while blocks were late, and totals of processor time did not say
which step waited. So a node can now log each step of a block, in milliseconds after the block was due
(`--log info,timeline=debug`).

**Method.** 150 one-core machines in four regions, 80 ms apart, hybrid votes. A figure is the median over all nodes and
the heights of one calm stretch. The floor counts only the 40 ms of each hop between regions.

| Step, ms after due | Floor | An empty block, before any change | 3,000 transfers/s, `c458e5d` |
|---|---|---|---|
| Carriers send their early batches | | | -120 and -60 |
| The last batch arrives | 0 | | -8 |
| The leader sends its draft | 0 | | 4 |
| The leader sends its proposal | 0 | | 24 |
| The draft arrives | 40 | 44 | 47 |
| The draft is executed | 40 | | 59 |
| The proposal arrives | 40 | 50 | 64 |
| Prepare is sent | 40 | 52 | 69 |
| Commit is sent | 80 | 121 | 130 |
| Decided | 120 | 190 | 190 |
| Stored, so receipts leave | 120 | 196 | 199 |

`c458e5d` [relayed](relay.md) its votes. Under the same load, release 0.1 committed
262 to 265 ms after the due time, in a run with waves.

The rest of a wait lies outside the table. The unluckiest transfer arrives just after a lane has collected for its cut, and
waits 500 ms for the next. Collecting comes about 60 ms before the due time. The client is 40 ms from most entry nodes, each
way. With 199 ms that makes about 840 ms, and the measured p99 of a calm stretch was 873.

**What it showed.**

- Transfers were not the main cost. A block with none took 196 ms. Each phase of votes takes 60 to 69 ms for one hop of 40.
- A message costs such a machine about 125 µs, with the kernel and the tunnel. That is more than an ML-DSA verification,
  so the count of messages matters more than the count of signatures. It led to [pooling and streaming](streaming.md).
- A loaded block now takes as long as an empty one did. What remains above the floor is the two phases of votes, about 40 ms,
  and the leader's execution and sync before its proposal, about 20 ms.

**Wrong guesses.**

- The first runs on separate machines cost 108 to 128 ms of processor time a block, against 58 to 82 expected. The hosts
  were blamed. The binaries had been built without link-time optimization.
- With 407 messages a block cut to 151, the node's own processor time in the classical era did not move (58.5 and 58.4 ms).
  Most of a message's cost lies outside the process. So the goal of 0.6 of the processor time was not to be had this way.

## The fields of the log

| Field | Meaning |
|---|---|
| `sent_batch`, `sent_draft`, `sent_proposal`, `sent_prepare`, `sent_commit`, `sent_skip` | When the node sent that |
| `last_batch`, `draft`, `proposal`, `pulled` | When that arrived |
| `build` | When the leader had waited for the lanes |
| `gathered` | When the node had all the block's batches. The validator `last_link` brought the last of them, from `last_lane` |
| `speculated`, `executed` | When it had executed the draft, and the proposal |
| `decided`, `opened_next`, `stored` | When it had the commit certificate, opened the next height, and had synced the block |
| `last_voter` | Who signed the last prepare vote that came before the node's commit vote |
| `relays`, `subscribers` | How many peers relayed batches to the node, and to how many it did |

`--log usage=debug` logs what the node and its machine spend, four times a second.

## A wave's return

The calm figures misled. With waves, `86e12ae` had a p99 of 1,301 ms, where release 0.1 had 1,165 on the same machines two hours earlier. Each run is
one seed. Most ten-second windows were at 860 to 960 ms. The worst, 1.4 to 2.7 s, were the returns of waves in the hybrid and lattice eras.

For about five seconds after 44 validators start, the others take 100 to 210 ms from their prepare to their commit, in place of 60, and some batches arrive
400 ms late. A returning node needs 3 to 4 s to load its snapshot, and votes after a median of 7 to 10 s, against 5 to 7 before.

The cause was [the count of messages](restarts.md#a-waves-return), on both sides. The mistake was to tune on calm and limping runs, and to leave the waves on real machines to the end.

## Both releases on the same machines

The migration run, in turn on one set of 150 machines, one run each. The new build is `82a16e4`.

| Build, seed, accounts | p99 | Worst ten seconds | Longest gap | Decided, ms after due | Resends |
|---|---|---|---|---|---|
| `63908ba`, 9111, Ed25519 | 872 | 1,110 | 787 | 198 | 6,106 |
| New, 9112, Ed25519 | 843 | 1,195 | 878 | 170 | 7,454 |
| New, 9114, a million lattice accounts in bulks of four | 852 | 1,173 | 706 | 168 | 9,192 |

**Wrong guess: that the gain was 300 ms.** Release 0.1 had given 1,055 and 1,165 ms on other days, and this build 852. Side by side on quiet hosts the
gain is 29 ms, and the worst ten seconds are no better. What the new build may add is less dependence on the host, but no run has shown that side by side.
Its worst five seconds were the onset of a power cut, and the next worst came 14 s after a return, with all nodes up. [One machine](baseline.md#release-02-on-a-quiet-machine) shows a worse tail too. Neither is traced.

The lattice accounts were in the genesis, which a patched `localnet init` and `load` allowed; opening them would have taken over eight minutes of 150 machines. Their restarts took so
long that a wave could begin a few seconds before the last one's slowest node voted.

With 3,000 lattice transfers a second on 8 local validators, about two thirds of a node's time was inside ML-DSA's verification (`perf`, one run). In
`predict`, flushes that go ahead during the votes gave a p99 of 2,281 ms against 2,182, and 2,195 with a headroom of 8. So neither the schedule nor the node's own code has much left to give there.
