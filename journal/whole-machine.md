# What a validator's whole machine spends

**Problem.** 150 one-core machines saturated at 2,000 lattice or 15,000 Ed25519 transfers a second, while the node's process took
only a third of its core. So the process was profiled, the simulator was tuned to the process, and neither showed what was full.

**Method.** `perf record -a` and the kernel's counters, on the 150 machines of [the timeline](timeline.md), with `ca0a1be`, hybrid votes sent
directly. A figure is the median machine's, in milliseconds of each second. *Outside* is the network's tunnel and the kernel's threads.

| Load | The node | Outside | Withheld by the host | Idle |
|---|---|---|---|---|
| No node running | 0 | 40 | 0 | 960 |
| 3,000 Ed25519 transfers/s, classical votes | 110 | 270 | 14 | 608 |
| The same, hybrid votes | 140 | 290 | 30 | 542 |
| 20,000 Ed25519 offered, saturated | 330 | 390 | 110 | 170 |
| 3,000 lattice offered, saturated | 325 | 400 | 139 | 134 |

**The machine was full, and messages had filled it.** With classical votes a node sent 712 small messages a second. So sending one and
receiving one cost about 330 µs outside the process, and the count of TCP segments says that about half of those packets were
acknowledgements. The earlier figure of 125 µs had been inferred from latencies, and the simulator charged 90.

## What was tried

Each row ran once on those machines, for 12 to 14 s a load, with a restart of all nodes between rows. A figure is the p99 of the median second, in ms.

| Change | Messages a block, calm | Calm | Ed25519, 15,000/s | Lattice, 2,000/s |
|---|---|---|---|---|
| None | 352 | 882 | 2,681 | 2,304 |
| Acknowledgements delayed, to ride on the next vote | 355 | 886 | 1,967 | 1,980 |
| That, 2 ms of sleep before each poll, and nobody limps | 354 | 904 | 2,377 | 2,147 |
| **Delayed acknowledgements and [relays](relay.md)** | 141 | 854 | 1,063 | 1,370 |
| That, nobody limps, larger pools and fewer flushes | 143 | 855 | 988 | 1,739 |
| Relays, nobody limps, and earlier flushes that go ahead during the votes | 142 | 862 | 1,717 | 1,397 |

Relays were the gain. They had been left off at 150 validators because the simulator gave them 7% of the process's time.

## Fewer batches

With votes relayed, batches were two thirds of the messages under load: 250 a block at 20,000 transfers a second. Three changes
followed. These figures are from `keyturn-lab predict` with 150 validators, one run of 7 s each, and are the p99 in ms.

| Change | Ed25519, 25,000/s | Lattice, 2,500/s |
|---|---|---|
| The leader waits 50 ms for any late lane | 1,932 | |
| It waits by the share of late lanes and the span of their last flush | 2,042 | 1,733 |
| That, and early flushes pool more, since their batches have time to leave | 1,799 | 1,079 |
| A later form of those two, with loans that wait for the last block as before | 1,965 | |
| **The same, and loans go on time** | 1,528 | |

So the leader's shorter wait gained nothing under load. It stays for the calm, where one late lane no longer costs every transfer 50 ms; that gain was not measured by itself.
On the machines, with all three turned off, the median second's p99 was 3.3 s for Ed25519 and 2.6 s for lattice. Runs with them on gave 1.8 to 6.0 s and 2.0 to 2.7 s. Both loads
are past saturation there and began at full rate, so that comparison says little.

Later runs ramped up over four seconds, to 22,000 Ed25519 or 2,500 lattice transfers a second, one run each:

| Setting | Ed25519 | Lattice |
|---|---|---|
| **As built** | 1,195 | 1,976 |
| Under load, early flushes go ahead during the votes | 2,304 | 1,448 |
| That, with the executor's thread at a lower priority | 1,277 | 1,809 |
| Going ahead, with one set of carriers for the later flushes, later pulls, and no lane distrusted | 1,547 | 1,975 |

No setting won both, so none was taken. A lower priority would also let a flood of clients starve the executor. The settings were
patched in for the runs and are in no commit. Going ahead is one condition in `BatchTimer::must_wait`.

**What is left.** At saturation a machine spends about 230 ms of each second executing, 100 on the node's other threads, and 300 outside the node. 40,000 Ed25519
transfers a second would need about half of today's 10 µs a transfer (calculated), and the floor is 6.

## Wrong guesses

- **That the node's own processor time was the measure.** Relays hardly change it. They had even run on these machines before, under a calm load, where
  they gain only 30 ms.
- **That TCP's pacing held batches back.** The hosts use BBR. With CUBIC, and no slow start after idling, the calm p99 and both points of saturation were the same. The
  return of one wave was better, 1.4 s against 2.1, in one run each. The node still leaves the choice to its host.
- **That the client was short of processor time.** It had five of its eight cores idle at every load.
- **That validators which declare themselves limping under load made the collapse.** With that turned off the network collapsed at the same loads.
