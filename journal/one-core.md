# Lattice accounts on one core

**Problem.** At 3,000 singly signed lattice payments a second, 150 validators of one core were slower than on release 0.3 while a wave was down ([the last run](national-run.md#the-last-run)).

**Decision.** A committee with relays keeps its two ticks a block under any load, as in 0.3. One without relays is unchanged, and so is the code that [one machine's figures](figures-of-0.4.md#what-one-machine-serves) ran.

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

## What that left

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

## What 150 machines answered

The build was the release build of `ef53c753`. [The record of 0.4](figures-of-0.4.md#what-150-machines-of-one-core-serve) has the figures. In its seven runs, and in the trial below, every payment settled, nothing was lost, and the audit passed.
Rates, lengths and clients were changed in some prepared plans, as earlier runs showed what the machines could do. The page gives the options that make the plans as they ran.

**No machine had AVX-512, and every target was missed by far.** We had prepared for the rates of release 0.3's docs, and the first ramp already fell behind at 20,000 a second.

| The median machine, at the rate that held | Lattice, 2,400/s | Ed25519, 12,000/s | Bulks, 40,000/s |
|---|---|---|---|
| The verifier, µs a payment | 78 | 24 | 2.2 |
| The whole node, µs a payment | 145 | 39 | 8.6 |
| Outside the node; withheld, share of the core | 25; 3% | 20; 4% | 21; 2% |
| Cores that the node would need at the target, calculated from its lower cost in the overload | 0.62 | 1.05 | 0.80 |

In those overloads, the tunnel and the host took another 0.42, 0.27 and 0.30. So each target needs more than this core has.

**These runs do not compare the releases.** Shortly before 0.3, short and unaudited runs on other machines carried 21,000 Ed25519 payments a second, and 70,000 in bulks. The verifier without IFMA explains most of the first difference.
It explains little of the second, and [one machine](overload.md#against-release-03) also shows a dated bulk's payment to cost a third more than 0.3's.
The lattice run's p99 of 6.3 s, against 1.27 s above, had slower machines, five times the accounts and three waves. Its first wave took up to 21 s to vote again, so the second began before it was wholly back.
Its first seconds were slow too, at 3.4 s, since the load began at its full rate.

### Admission's window is not the bottleneck

At 15,000 Ed25519 payments a second, the chain made 1.95 blocks a second and carried all of them. Yet a third were resent, and the p99 was 1.9 s. Nearly all windows fell together from about 4,000 transfers to 150, and mostly stayed there.
We guessed that one late transfer starts the overload, and that the refusals then keep it up. The commit "Try admission's window without its overload, behind a switch" tested that, in one audited run with turns of 20 s.
It had no link-time optimisation, and made 1.7 to 1.8 blocks a second in every turn.

| Rule | Turn | Median wait, s | p99, s |
|---|---|---|---|
| As released | 1; 3; 7 | 1.63; 1.37; 1.22 | 2.74; 2.29; 2.10 |
| Late transfers start no overload | 4 | 1.48 | 2.56 |
| Refusals do not prolong one | 5 | 1.25 | 2.25 |
| The window is always the calm one | 2; 6 | 1.24; 1.24 | 2.17; 2.08 |

The guess was wrong for that build. A node's own transfers were late in 17 of 65,000 readings, and it was the lanes' backlog that held the window down. Even the calm window gained no more than the turns vary by, so the switch was removed.

## 499 validators

We could have at most 500 machines, so one was the client. The build was the same, and again no machine had AVX-512. The first block came within 15 s of the start, and empty blocks kept their pace under classical and hybrid votes.
Four validators lagged even then, and their hosts later withheld 24 to 51% of the core. `start` waits for all to vote, so we went on without it, and named those four to `operate` as absent.
The second load had a changed plan, and the judge got both records.

| The median validator that stayed up, classical votes | Blocks a second | Has the batches; has stored the block, ms | Messages sent a second | The node; outside it; withheld, % of the core |
|---|---|---|---|---|
| No load | 2.0 | 50; 191 | Not sampled | Not sampled |
| The load's first 12 s | 0.25 | One block took 9,260 | 1,040, and 2,580 at the peak | 21; 32; 9 |
| 32 to 48 s, all up | 0.88 | 493; 908 | 650 | 28; 31; 6 |
| 66 to 86 s, a wave down | 1.7 | 155; 435 | 580 | 29; 30; 4 |
| 92 to 110 s, it returns | 0.61 | 642; 1,252 | 860 | 34; 37; 15 |

- **What broke first was the first full block.** Nine leaders drafted or proposed for it. After 4.9 s every node that logged it gave up relays, and the messages tripled. Under hybrid votes two such blocks came in a row, of 10 and 12 s.
  They left a backlog of over 20 s, which the second load never worked off.
- **The cause of those stalls is not isolated.** The median core was 39 to 72% busy during them, and the node itself used 13 to 35%. The makers of the test network say that, above 256 machines, a packet can wait for seconds on a link that was quiet for half a minute.
  With relays most links are quiet, and their pings are up to 32 s apart. A load's start and a freeze both put such links to use. The simulator has no such delay, and [predicted 2.2 s](national-run.md#500-validators).
  The next run should ping every link more often than that, and ramp its load.
- **The chain was quicker with the wave down,** with a p99 of 1.1 to 2.3 s in each two seconds. Its last needed voter signed only 45 ms after the median one.
  Before the wave, the chain may still have suffered from its first stall and the operators' steps. The batches were what was late then, as [the simulator said of 1,000](relay.md#what-breaks-first-at-1000).
- No limit of the protocol bound: 495 validators took their steps, and hybrid activated at a committed height. Of the first wave's 145, all but one starved validator voted again, and of the second all but the two that had no lattice key.
- Nodes refused links for want of room for handshakes, which they logged 751 times. The median node still had 496 of its 498 links within 20 s of a wave's return.

## Beside release 0.3

The runs above were far below 0.3's recorded figures, but on slower hosts and with no 0.3 beside them. Is this release slower than 0.3 on the same 150 machines, with lattice payments through a wave, and with bulks?
And what does the migration run give, now that batching and dates have changed since it was measured? Relays and the slowest needed voter follow the committee's size, so this takes 150 machines of one core, and one client of eight.

**Both questions are still open.** Of five prepared runs, only 0.3's lattice run was made. We then failed to give the next step, the machines stood idle for 18 minutes, and our time with them ended. Queue all steps of all runs at once.

Of the 151 machines, 151 had AVX-512 IFMA. Release 0.3 wrote the homes and ran the nodes, and `eefd34d4` sent the load, took the operators' steps and judged. All 279,000 payments settled, nothing was lost, and the audit passed.

```text
--seed 15577 --suite lattice --rate 1500 3000 3000 3000 3000 --seconds 4 16 40 20 15 --waves 1 --first-wave 20 --migrate-at 40
```

| Release 0.3, with 100,000 lattice accounts | Measured |
|---|---|
| Median wait; p99; p99 of the worst ten seconds | 0.84; 1.95; 2.48 s |
| p99 before the wave; with it down; in the 20 s after its restart; in the last 15 s | 1.03; 1.47; 2.03; 2.28 s |
| Blocks a second; longest gap between commits | 1.82; 1.07 s |
| From a restart to voting, of the 44 that reported it: median; slowest | 42.6; 47.3 s |

So 0.3 did not repeat its [1.15 s](#whole-runs) either, which had other machines and a fifth of the accounts. This release's 6.3 s had other machines too, three waves and no ramp, so the two still cannot be compared.
