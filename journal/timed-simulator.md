# A simulator that predicts the tail

**Problem.** The seeded simulator's links ignored size and its threads cost nothing, so twelve heuristics could be switched off
together with no story failing. Every change for speed could be judged only on 150 machines.

## Choices

- *Count the work, and do not time it.* Stand-in signature schemes charge a meter what the real ones cost, by scheme and size of
  batch. The ledger reports the payments that it executes, and the disk its bytes and syncs. Timing the real code would follow every
  optimisation by itself, but no run would repeat, and a busy computer would change the result.
- *A second world, beside the seeded one.* The seeded world asks whether anything can go wrong among ten machines, and its judge looks
  at every vote. This one needs a thousand machines and several threads. They share the schemes, disks, admission's shell and the liars' garbage.
- *Run the code at once, and release its results as the core pays for them.* A thread's turn becomes a list of steps, each with a
  cost and an effect. So the 149th copy of a vote leaves milliseconds after the first, as it does on a real machine.
- *One thread a region.* Nothing crosses regions in under 40 ms, so each may run that far ahead of the others, and the result does not
  depend on the threads.
- *Execute and store each block once.* Every machine is still charged for it. Without the shared bodies the migration run would hold
  54 GB (calculated). Signatures are checked on every machine, since how the code groups them is what is being measured.

## Calibration

The code was that of release 0.1, with models of its admission and failover. Each figure is one run. The measured ones are from 150
one-core virtual machines, on a day when their hosts were slow. The costs were fitted to the calm rows and to 300 hybrid validators,
so only the other rows test the model.

| | Measured | Listed costs alone | With hosts and tunnels |
|---|---|---|---|
| Calm p99, classical; hybrid | 890; 950 ms | 790; 803 | 866; 911 |
| Due to commit, classical; hybrid | 215; 271 ms | 149; 161 | 205; 247 |
| CPU a hybrid block; bytes sent | 82 ms; 1.30 MB | 60; 1.28 | 84; 1.30 when calm |
| **Migration run: p50; p99** | 648; **1,055 ms** | not run | 625; **916** |
| Its eras' p99 | 922; 1,258; 1,034 ms | | 870; 932; 924 |
| Its worst ten seconds; longest gap | 1.54; 1.16 s | | 1.28; 0.71 |
| A wave votes again: median; slowest | 5 to 8; 17 s | 2 to 3.5; 4 | 6.4 to 7.5; 10 |
| Lattice accounts, p99 | 12 to 24 s | 0.95 | 7.9 to 11.4 |
| Thin links, p99 | 1.8 to 2.1 s | 1.3 | 1.6 |
| Unheard entry nodes, longest wait | 15 to 26 s | not run | 20.5 |
| Slow disks; starved cores, worst ten seconds | 1.6; 1.2 s | | 2.1; 2.0 |
| 300 hybrid validators: blocks a second; p99; CPU | 1.67; 2.6 s; 127 ms | | 1.80; 1.7; 122 |
| 300 classical validators, p99 | 2.1 s | | 0.98 |

The migration run's p99 is 13% short. The model misses in these places:

- **The hybrid era under waves**, by a quarter. On the machines a wave's return cost 1.4 to 1.5 s in the windows around it. Here only
  a loss of power shows. Handshakes and serving are charged, but not the memory that a host must find for a process that starts.
- **300 classical validators**, by half. The released replica rescanned every vote at each wake-up, and a turn here has a fixed cost.
- **Slow disks and starved cores** come out worse than measured. How slow they were there was not recorded, so the severity is a guess.
- **The halt** was not calibrated. The model of the old client resent without bound, and the run was stopped after 16 minutes.

Since then the tunnel has been measured by itself ([relay](relay.md#wrong-guesses)). A message now costs 80 µs at each end, and hosts
withhold a fifth. For 150 calm validators with relays it predicts a decision after 183 ms, a p99 of 856 ms and 64 ms of processor
time. Real machines gave 170, 825 to 855, and 64 to 67.

Votes' ML-DSA signatures are short in memory and counted whole. With that, 500 validators take 6 GB in place of 16.

## Wrong guesses

- That the profile's unit costs would be enough. They gave the right bytes, and the right CPU for quiet hosts, but not the worst case:
  lattice accounts ran well. What tips them over is time that no profile of the node shows. The tunnel takes a
  fifth of a busy core, and the host withholds it in stalls of milliseconds, just when all its machines vote at once.
- That the client needed only a rough model. With a node that missed a deadline kept out for four seconds, unheard entry nodes cost
  3 s. The real client took it back after one probe, and that one line is the 20 s. So the simulator now runs the real failover.
- That admission's thread could take its usual random delay in the seeded world. A story that pays at the instant of a commit went from
  16 to 74 late payments in 1,800: after a late block the next cut comes at once, and a millisecond decides.

## The machines that it assumes

| | |
|---|---|
| Machines | One for each validator, in four regions that are 80 ms apart. The clients' machine is in the first region, and is never busy |
| Core | One a machine, which the node's threads share in slices of 2 ms. Hosts differ in pace, and now and then withhold the core |
| Costs | Each signature that the code makes or verifies, by scheme and size of batch; each payment executed; each read, write and byte; each sync of the disk. They are in `crates/lab/src/sim/costs.rs` |
| Links | 1 Gbit/s each way, with a queue. Each connection delivers in order, has a window, and waits to send a lost packet again |
| Load | 3,000 payments a second on a fixed schedule. The busiest entry node takes a fifth |

Each machine holds 2,000 accounts, and its snapshots are charged as if it held a million. A run's time grows with the square of the validators:
1,000 take 20 minutes and 16 GB.
