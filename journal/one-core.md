# Lattice accounts on one core

**Problem.** At 3,000 singly signed lattice payments a second, 150 validators of one core were slower than on release 0.3 while a wave was down ([the last run](national-run.md#the-last-run)).

**Decision.** A committee with relays keeps its two ticks a block under any load, as in 0.3. One without relays is unchanged, and so is the code that [one machine's figures](../docs/performance.md#what-one-machine-serves) ran.

## The cause

[Heavy blocks](idle-cores.md) gave every lane four even ticks, and put none off. Among 150 validators a block's votes take most of its interval, so the next block's batches arrived while the slow voters still verified the open one.
Reading and relaying those took their one core. A block is heavy from about 1,700 lattice payments on, so at 3,000 a second one late block turned the rule on, and the rule made the next block late.
That is our reading of the code. The runs below measured only the rule's effect.

## The question for 150 machines

Seven rules on the way from batches to a prepare vote were suspects. `3d9d3b3e` has a switch for each, and for one new idea.

- **Ten real processes did not show the delay.** Each shared its core with a busy loop, at 4,000 payments a second with a wave down. The p99 was 629 ms, and 635 on 0.3. They have no relays.
- **The simulator showed a delay, but not its cause.** `predict power-cut --accounts lattice --seconds 14 --crowded 15` gave a p99 of 3.4 and 3.7 s for two seeds, and 2.5 and 4.2 s with all seven rules off.
  With two ticks alone it gave 2.8 and 3.6 s, and with no recording ahead 2.5 and 2.4 s.

So: which rule costs the time on real machines, and does this release without it match 0.3?
Relays, columns and the votes that a quorum can spare all follow the committee's size, so that takes 150 machines of one core and a client of eight.

## What each change gains by itself

These machines were quicker than the earlier ones: with a wave down, 3,000 a second had a p99 of about 0.9 s. At 4,700 they showed the old symptom. The wave then stayed down for 240 s, and the switches changed every 18 s.
Each figure is the median of one such turn. That run was not audited, and a turn inherits the backlog of the one before.

| Change | Turn | Blocks a second | The last needed voter, from batches to execution, ms | p99 of two seconds, s |
|---|---|---|---|---|
| None | 1; 10; 12 | 1.47; 1.47; 1.33 | 211; 172; 149 | 2.8; 2.3; 2.9 |
| **Two ticks** | 7; 13 | 1.87; 1.67 | 42; 98 | 1.4; 1.6 |
| No batches are recorded before a draft | 5 | 1.73 | 90 | 1.4 |
| Twice admission's calm window, always | 6 | 1.60 | 143 | 1.4 |
| A relay keeps all its places | 4 | 1.67 | 87 | 1.9 |
| New: no relaying by, or passing to, a voter that trails half of the weight | 9 | 1.67 | 132 | 1.5 |
| The signing record is written through the cache | 2 | 1.27 | 441 | 3.5 |
| All seven rules off | 3; 11 | 1.80; 1.67 | 52; 75 | 1.3; 1.7 |
| The same, with the new idea | 8 | 1.73 | 58 | 1.3 |

Only turns with two ticks ended a backlog that they inherited and then stayed quick, and turning off the other six rules added nothing. Turns 4, 6 and 9 began well and drifted upwards.
Two of the seven, the leader's wait for an expiring batch and vouching ahead, did not run alone.

## Whole runs

Each had the same machines, seed and client, with the hybrid activation and one wave. The nodes with two ticks were `3d9d3b3e` with that switch, built with 16 code generation units. The others had one.

| At 4,700 a second | Before, `799dd7e3` | Two ticks | Release 0.3 |
|---|---|---|---|
| Median wait; p99, ms | 1,837; 6,033 | 1,130; 2,969 | 1,330; 6,422 |
| Blocks a second: before the wave; with it down; in the 15 s of its return | 1.55; 1.21; 1.20 | 1.80; 1.47; 1.27 | 1.65; 1.47; 1.47 |
| With it down, the last needed voter has executed the block, ms | 508 | 337 | 359 |
| Admission's window then, transfers | 109 | 109 | 1,292 |
| Time in syncs of the signing record then, ms a second | 51 | 49 | 34 |
| Rows resent | 306,468 | 132,759 | 235,205 |

At 3,000 a second, two ticks had a p99 of 1,269 ms and 0.3 had 1,147. With the wave down both stored a block 277 ms after it was due. The difference is in the six seconds after the restart, when 44 validators catch up at once.
The build before the change had no whole run at that rate here.

Two judges were cut short, because we stopped the validators by the clock. That of 0.3 at 3,000 a second gave no verdict. That of two ticks at 4,700 passed the audit, which counted all 584,000 transfers.
It then read the bodies again from nodes that had been wiped and started on an empty chain, and so reported 392,089 receipts as lost. Those were not compared. A judge needs 60 to 90 s here.
One machine was lost and replaced before the runs of two ticks at 3,000 and of 0.3 at 4,700, and its link then had no cap.

## Wrong guesses

- **That the verifier works on later blocks first.** A lone core gets one slice at a time, and only the open block's while a vote waits.
- **That the small window was the cause.** It is as small after the change. It does refuse clients, and its bursts were not measured apart.
- **That 28 s were enough to give a step to all machines.** Copying files took 50, the load missed its start, and the machines ran idle for seven minutes.

## What is left

- **Four cores were not run with two ticks.** The national run's figures have four. There the change may cost time: `predict power-cut --cores 4 --validators 40 --accounts lattice --rate 8000 --seconds 10 --crowded 10`
  gives a p99 of 2.9 s against 2.3, with one seed, and [full links](idle-cores.md#what-each-change-gains-by-itself) gave 1.41 against 1.31 s.
  On real machines, though, the first national run had two ticks and made 1.67 blocks a second in its first wave, and the second had four and made 0.67. Much else differed.
- **Recording ahead is the next rule to try without.** It gains 7 to 9 ms on a quiet network ([payment cost](payment-cost.md)), and one turn and both simulated seeds were better without it. It had no whole run.
- A wave's return still slows the others for some seconds.

## The questions for the release's build

No audited run of this release says what 150 validators of one core serve. One machine holds 32 at their real speed, and relays, votes and the slowest needed voter all change with the committee's size.

1. Which rates hold for two minutes with a p99 under 1.5 s, of lattice payments, Ed25519 payments and bulks? What is full at the targets of 4,500, 35,000 and 120,000?
2. What does a loss of 30% of the power cost at 25,000 a second?
3. What do near nodes give with blocks of 250 ms, and what is the p99 of 3,000 lattice payments a second, both through waves?
4. What breaks first with 500 validators, through the hybrid activation and a loss of 29%?

The first three take 150 machines of one core and two clients of eight. The last takes 500 and one client, for one short run.
