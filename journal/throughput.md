# Transfers a second on one core

## The problem

Every validator verifies and executes every transfer, so at 30,000 a second one may cost 33 µs in all. Only the ledger
had been timed. `keyturn-lab bench capacity` was written to time a network: sixteen validators with one core each, a
million accounts, and the load on the machine's other sixteen cores. The cores are a virtual machine's and were shared
with builds, the files were in memory, and each figure below is one run.

The first runs (commit `9af6988`) already held 30,000/s. But across regions the network saturated near 40,000/s, although
a validator used only half of its core at 30,000. The limit was the order of the work. Between the cut and the commit,
first everyone verified the batches, then the leader executed them while the others waited, then the others did, and
then all waited for two rounds of votes.

## Options

**Make each step cheaper.** Signatures were 45% of the keeper's time, nearly all inside the library. The rest was flat:
no part of execution was over a tenth of the keeper's time. This was the first plan, and it gave next to nothing.

| Change | Result | Kept |
|---|---|---|
| Gather an encoding's small writes before SHA-256 (commit `e6da134`) | Execution took 2.9, 2.9 and 3.2 µs a transfer, against 2.4, 2.8 and 2.8 without | No |
| Verify up to 8,192 signatures at once, where the keeper took 512 or one batch | Not timed apart in a network. It lets the batches of many small lanes fill several cores | Yes |

**Overlap the steps.** In each pair of rows the nodes differ in the one change.

| Setting | Design | Due to commit | p99 wait |
|---|---|---|---|
| 16 validators, one core, loopback, 30,000/s | Peers execute when the proposal comes | 228 ms | 869 ms |
| | **The leader first names its batches in a draft** (`1c1b347`) | 138 ms | 725 ms |
| 5 validators, four cores, regions, 100,000/s for 8 s | One batch a block | 380 to 600 ms | 2,763 ms |
| | **Also an early batch, after the prepare vote** (`ed7f72f`) | 310 to 340 ms | 1,220 ms |

A draft has no clock in it, so the replica sends it without waiting for the keeper, which puts the proposer's clock
into the finished execution later. It is unsigned, and a lying leader can waste one execution a round with it. Peers
could have guessed the leader's batches with no message, but batches arrive just in time, so guesses would differ.

An early batch adds a message to every peer, and [at 3,000/s that gains nothing](lanes.md). So it follows only a large
block. It goes after the prepare vote, which it would otherwise hold up on the link.

With both, and with the other changes of that time, the same climb across regions holds 50,000/s where the
first build held 39,700, and peaks at 55,200 against 44,300.

## What limits it now

The busiest entry node. It verifies its fifth of the traffic twice, once to admit it and once in the block, and it is
the first to fall behind the chain. At 30,000/s the check to admit takes 7% of its core and HTTP 4%. Passing those
verdicts to the keeper was not built: it would help only that node, whose vote a quorum does not wait for.

Snapshots are, by calculation, three quarters of the 40 MB/s that a node writes at 30,000/s. They are part of a
low-priority thread that takes 7% of the core, and fewer would lengthen a restart, so their spacing stayed.

What each step costs a whole node, and what later made the steps cheaper after all, is in [ledger-cost.md](ledger-cost.md#the-whole-node).

## Wrong guesses

- **A fixed multiple of recent delays is time enough for a leader.** The first block of an overload is several times
  the size of the last, so its leader timed out and the next block was larger still. A peer now waits at least until it
  has executed the draft itself.
- **A step from no load to the full rate measures the validators.** It measured TCP's slow start and the resting
  admission window: 76,000/s failed where 100,000/s holds after a rise of five seconds.
- **Any run of over a thousand signatures is worth splitting among threads.** That broke the simulator, whose stand-in
  schemes exist on one thread. Up to 4,096 stay together.

## Not solved: a lane of forgeries

A forged transfer takes every validator 38 µs, nine times a valid one, and only the lane's cap bounds how many it sends.
Leaving such a lane out needs proof that it is to blame. But an honest lane also carries signatures that have just
become invalid, when their sender changes keys, so any client could get honest lanes shut out. Excusing senders that
changed keys lately lets a faulty lane hide behind one. A sound rule would have each lane check its waiting transfers
again at every change of keys, and judge a batch only by the state of its own height. That is not built.

## What the load generator costs

Against four validators on a busy machine, one run each, a payment took this much of the processor time of `keyturn load`. Allow it twice as much.

| Payments a second | Ed25519 | Ed25519 in bulks of 16 | Lattice |
|---|---|---|---|
| 2,000 | 140 µs | | 340 µs |
| 10,000 | 60 µs | 35 µs | |
