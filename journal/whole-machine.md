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

## Wrong guesses

- **That the node's own processor time was the measure.** Relays hardly change it. They had even run on these machines before, under a calm load, where
  they gain only 30 ms.
- **That TCP's pacing held batches back.** The hosts use BBR. With CUBIC, and no slow start after idling, the calm p99 and both points of saturation were the same. The
  return of one wave was better, 1.4 s against 2.1, in one run each. The node still leaves the choice to its host.
- **That the client was short of processor time.** It had five of its eight cores idle at every load.
- **That validators which declare themselves limping under load made the collapse.** With that turned off the network collapsed at the same loads.
