# Increments

**Problem.** With a million accounts at 3,000 transfers/s, every node wrote its whole state every 65 s,
all at the same height, though about a tenth of the accounts had changed. With lattice keys that is
2 GB each time, which the node took for 160 MB.

**Options.**

| Option | Result |
|---|---|
| Log pages | Not built: 420,000 transfers touch 19% of the accounts and 99.9% of their pages |
| Take full snapshots more seldom, and redo more bodies | Not built. At 1.8 ms a block, nine minutes of them add 2 s to a start |
| A chain of increments, each applied to a loaded state | Not built. It hashes the tree twice, and reads many files |
| **One increment over the last full snapshot, merged as both are read** | Taken. It has the state's own manifest, so the merged chunks are hashed once and checked like any others |

An increment logs 85 bytes for each changed account, its keys only if they are new, and the references
since the snapshot. Peers are still served full snapshots, so no message changed. The price is that a
wiped node executes up to nine minutes of blocks, in place of one.

**Measured** with `keyturn-lab bench rejoin --accounts 1000000 --hybrid --warm-seconds 150`: four
validators, 220 s, the returning one on one core. Both builds ran side by side, once, on a machine at a
load of about 120, without link-time optimisation. Full snapshots only is the code of 871fd3e, from a
build a few commits before it.

| | Full snapshots | Increments |
|---|---|---|
| The file at height 385 | 133 MB | 34 MB |
| All that one node wrote | 786 MB | 450 MB |
| Processor time of its background thread | 1.54 s | 0.91 s |
| From the start until the file is loaded | 1.5 s | 1.1 s |
| Processor time until the vote | 2.4 s | 2.1 s |
| Until the vote, after 40 s down | 5.0 s | 3.2 s |
| 99th-percentile wait | 3.4 s | 3.7 s |

The first three rows are the gain. The run was too short for a second full snapshot, which adds 160 MB
every nine minutes. The background time also includes that the index now takes a new body from memory,
which was not measured by itself. The other rows are within that machine's noise: a start reads about
as much either way, and waits of seconds say nothing about the tail.

A profile of a start shows no part that stands out: the kernel 26%, copying 18%, hashing 14%, the index
of accounts 8%. Mapping the file would need unsafe code, and would save only the decoding.

**Since then.** A start leaves out an increment that fell due while the node was down, and takes it at the next start if it still has to redo that
block. On 135 one-core machines, a start from the genesis accounts alone had loaded them after a median of 1.9 s. One from those and an increment, after a power
loss, took 2.0 s. So an increment costs a start next to nothing. The tail was not compared on those machines.

One case is poor: keys that were set since the last full snapshot are in every increment until the next. Just after a million lattice accounts were opened,
each increment had 2.2 GB.

**The two syncs before a receipt stay.** A quorum's signing records already hold the block, so it could
not be lost without them. But after a power cut of all, no node would know the transfer until that
height was decided again, and a client would be told "not found" for what it holds a receipt of.

## How often they are written

The heights
follow from the traffic and the size of the state. A state of under 20 MB gets no increments.

| Accounts | Transfers/s | Snapshot | A snapshot about every | An increment about every |
|---|---|---|---|---|
| 1 million | 3,000 | 160 MB | 9 minutes | 65 s |
| 1 million, with lattice keys | 3,000 | 2.1 GB | 16 minutes | 65 s |
| 10 million | 3,000 | 1.2 GB | 17 minutes | 200 s |
