# The baseline

The baseline is commit `3809cb6`: the first that ran the whole job, before any work on speed.

## Its figures

`keyturn-lab bench migration --seconds 120`, with 150 validators and 3,000 transfers/s, alone on a 32-core AMD
EPYC machine without AVX-512. One run a row.

| Run | Blocks/s | p99 wait | Longest gap | CPU ms a validator a block | MB sent a validator a block | Peak MB a node | Lost |
|---|---|---|---|---|---|---|---|
| `--no-waves` | 1.23 | 13.1 s | 2.2 s | 161 | 1.10 | 104 | 0 |
| With waves | 0.91 | 19.7 s | 8.0 s | 196 | 2.11 | 186 | 0 |

It lost nothing and passed the audit, but **it did not hold two blocks a second** on that machine, which allows
107 ms of CPU a validator a block. It did with 100 validators.

## What the profile showed

The bare exchange had needed 37 ms, so the guess was that the product would fit with room to spare. That
exchange verified no transfers. In the product, the thread that verifies and executes them took 56% of the
machine, and checking votes 13%. Three things then made overload worse:

| Cause | Effect | Change |
|---|---|---|
| Each batch of about ten transfers was verified as it came | The batch verifier gained little | Groups of 512, and [a faster verifier](batch-verifier.md) where the processor allows |
| Clients took slow nodes for dead ones | 535,000 resends for 360,000 transfers | [A budget for resends](failover.md) |
| Validators took a slow height for a stalled one | Repeats tripled the bytes sent | [Repeat only after silence](pace.md) |

Votes are now also verified in groups, and only as many as a quorum needs.

**What did not help.** Without AVX-512 the faster verifier is not used, and those changes cut the CPU a block by
only 2 to 8%. In the alternating runs on that machine, the p99 under waves came out *worse* than the baseline's.
One cause was the pace fault told in [pace.md](pace.md), fixed since. Commit `d10aaf0` then had a p99 of 1,722, 1,511
and 1,535 ms against the baseline's 1,925, 1,512 and 1,740, with 100 validators. With 50 in regions it was again worse, for
[two more causes](separate-machines.md#wrong-guesses). [The performance page](../docs/performance.md) has the newest runs.

## Release 0.2 on a quiet machine

An idle virtual AMD EPYC of family 25, with 32 cores and no AVX-512. [The record of 0.4](figures-of-0.4.md#what-one-machine-serves) has the commands.
The rows are in the order of their runs, for each kind. Both sides had the clients of `82a16e4`. All passed their verdict, with every transfer answered.

| Run | Commit | Seed | p99, ms | Worst ten seconds | Longest gap | CPU ms a block | KB a block |
|---|---|---|---|---|---|---|---|
| 64 validators | `63908ba` | 6725564471670904796 | 1,036 | 1,326 | 743 | 81 | 658 |
| | `82a16e4` | 14518607180080645589 | 1,090 | 1,438 | 1,008 | 77 | 654 |
| | `63908ba` | 3219168944694598557 | 982 | 1,291 | 732 | 76 | 651 |
| | `82a16e4` | 18262970464012085081 | 967 | 1,592 | 1,017 | 76 | 650 |
| | `63908ba` | 12214258480367672983 | 945 | 1,172 | 718 | 79 | 642 |
| | `82a16e4` | 11746826084476842985 | 1,163 | 1,672 | 928 | 74 | 664 |
| 16, lattice accounts | `63908ba` | 17641039479699589456 | 2,520 | 2,770 | 1,990 | 178 | 7,481 |
| | `82a16e4` | 11297995752965133350 | 1,736 | 2,417 | 1,095 | 176 | 7,155 |
| | `63908ba` | 13215362976356098808 | 2,196 | 2,465 | 1,412 | 177 | 7,416 |
| | `82a16e4` | 12922890387954269494 | 1,234 | 1,430 | 1,011 | 173 | 7,242 |
| | `63908ba` | 13848998759511633217 | 1,446 | 1,743 | 1,176 | 190 | 7,388 |
| | `82a16e4` | 1363037261172416062 | 1,131 | 1,264 | 913 | 170 | 7,184 |
| 150 validators | `63908ba` | 5857635988225373783 | 4,769 | 5,507 | 2,532 | 111 | 1,227 |
| | `82a16e4` | 14633779486584799711 | 6,727 | 8,206 | 2,360 | 120 | 1,439 |

**The tail with 64 validators is worse than release 0.1's, and the cause was not traced.** Each run of `82a16e4` had rounds that timed out, 0.003 to 0.004 a
block, and those of `63908ba` had none. It sent 112 or 113 messages a block against 174 or 175. The guess is that a wave takes relays down.

**150 validators use up the cores.** Two runs of `c385568` made 1.46 blocks a second on the disk and 1.67 in memory, with a p99 of 6.0 and 6.2 s. So the disk is not the
limit. In the hybrid era the machine was 90% busy. Executors took 46% of it, and Ed25519's arithmetic about 35%. No quiet machine with AVX-512 was at hand.

These ran once each with 16 validators. A run that finished passed its verdict.

| Run | Commit | Result |
|---|---|---|
| Two minutes of 24,000 Ed25519 transfers/s | `e46fb74` | p99 1,055 ms. With a storm of resends, 2,531 |
| Two minutes of 6,000 lattice transfers/s | `e46fb74` | p99 647 ms. With a storm, 7% were turned away as busy. At `82a16e4` none was, and the p99 was 3,002 |
| Two minutes of 100,000 Ed25519 payments/s in bulks | `e46fb74` | p99 750 ms. The run ended before its audit, since a storm has no bulks |
| `thin-links`, `slow-disks`, `starved-cores` | `c385568` | Worst ten seconds of 1,287, 620 and 757 ms. Only the first has regions |
| `unheard` | `c385568` | Longest wait 2,243 ms |
| `halt` | `c385568` | Normal waits after 28 s. The five scenarios ran side by side, on six cores each |
| `halt`, with the whole machine | `e46fb74` | Normal waits after 5 s |

Before `2e505a2`, an overload of 52,900 Ed25519 transfers/s left 122,000 unanswered and did not recover. [Admission](admission.md) has the change.
