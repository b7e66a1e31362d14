# Measuring what release 0.4 had only calculated

**Problem.** Several targets had a calculation, a figure from a busy machine, or none. [Performance](../docs/performance.md) has the results. This entry has the choices of method, and what failed.

## The clearing ledger

The earlier pair of commits, a5487e71 and 83177d30, also differs in how a node verifies, records and serves, which `bench capacity` would count. So the pair is 258987f3, and 6efd2d87 with af88b1f6 reverted (the branch `without-ledger`).
These ran side by side on cores of their own, on an AMD EPYC without AVX-512 IFMA:

```sh
common="bench capacity --validators 4 --phases hold --max-block-bytes 67108864"
keyturn-lab $common --rate 20000 --seconds 20 --accounts 200000
keyturn-lab $common --rate 120000 --seconds 12 --dated --bulk 16 --accounts 10000
keyturn-lab $common --rate 60000 --seconds 12 --dated --accounts 10000 --give-up-ms 100
keyturn-lab bench ledger --accounts 200000 --blocks 30 --bulk 1   # and 16, and 256
```

- **The overload was a poor gauge.** It was meant to fill the cores, but the nodes reported at most 247 ms of work a block, and like runs differed by a fifth. Processor time at a fixed rate is the better figure.
- **The dated runs of both builds exited with 1,** with nothing lost. The judge of those commits books a dated account's opening to the wrong account, which 4b092fb2 mended. That would fail them all, but the rest of their verdicts was not kept.

## A day's orders

One `keyturn pay` made only about 9,000 orders a second on a busy machine, with its core a fifth used. Four more, with copies of the wallet, reached 44 million orders in 11 GB.
A payment then took as long as on the new account. A cold start took 56 to 101 ms more, and a draft 26 to 35 ms more, while the machine's load had risen from about 22 to between 25 and 38. The run cannot tell those two causes apart.

**`bench gateway --earlier 43000000` did not finish.** The guess was that the limit of 40,000 lasting references a second was all that slowed it, so the benchmark now raises that. But its one client has at most 16,384 payments under way,
and had made 23.5 million when the run was stopped after 860 s. Allow it half an hour, or give it several clients.

## 100 million accounts

[The calculation](narrow-pages.md#memory) gave 19.5 GB, and the node took 20.9. A start from the snapshot of genesis alone misses 15 s: it reads 10.9 GB, and takes 65 s of the eight workers and 9 s of the executor.
After ten million openings it reads 34 GB, and takes 155 to 182 s and 35 s.

The bytes written are counted by thread. With ten million openings the signing record's thread wrote 21.7 GB, the workers 19.6 GB of keys, and upkeep 13.3 GB, which is about one snapshot. The blocks were 22.6 GB.

## Quick blocks beside release 0.3

Release 0.3 once had a p99 of 611 ms with 32 validators, so 728 to 841 looked like a regression. **Three pairs show none, and 0.3 did not repeat its 611.**
Release builds of c39229f and daaa9d6d ran in turns, each with its own `keyturn-lab`, alone on 32 cores of an AMD EPYC without AVX-512 IFMA. The host withheld next to nothing.

```sh
keyturn-lab bench migration --round-trip-ms 80 --seconds 120 --validators 32 --block-ms 250 --seed 1   # and 2, and 3
```

| Seeds 1, 2 and 3, in ms | Release 0.3 | 0.4 |
|---|---|---|
| Median wait | 435, 443, 437 | 438, 450, 436 |
| p99 | 809, 733, 741 | 739, 733, 864 |
| p99 under classical votes | 562, 581, 573 | 576, 613, 594 |
| Under hybrid votes | 976, 791, 772 | 801, 789, 885 |
| Under lattice votes | 661, 712, 814 | 659, 701, 1,205 |
| Longest gap between commits | 838, 655, 775 | 533, 547, 990 |
| From due to commit | 176, 174, 174 | 176, 175, 177 |
| A node's processor time for a block | 46, 46, 44 | 48, 46, 47 |

Of the waits, only the classical era's p99 is worse in every pair, by 14 to 32 ms. A seed does not give both releases quite the same waves: seed 1 made eight in 0.3, and nine in 0.4.

## Holds with their acceptances

Two of the first three runs missed 1.7 s. The guess was that 3,000 singly signed holds a second fill a validator's one core. **That was wrong.**
`bench gateway --round-trip-ms 80 --holds` was patched to time each leg, to fix the weights by a seed, and to give validators two cores. It ran two at a time on the machine above, on 16 cores each, for 20 s unless the row says otherwise.

| Holds a second | A validator's cores | Seed | p99 of both legs, ms | The hold: median; p99 | The acceptance | Cores that the busiest validator used: median second; busiest |
|---|---|---|---|---|---|---|
| 3,000 | 1 | 1 | **1,814** | 615; 965 | 509; 1,061 | 0.47; 0.63 |
| 3,000 | 1 | 2 | 1,427 | 578; 899 | 502; 942 | 0.51; 0.62 |
| 3,000, for 60 s | 1 | 1 | 1,619 | 617; 980 | 485; 995 | 0.50; 0.65 |
| 3,000 | 2 | 1 | 1,477 | 600; 963 | 520; 584 | 0.52; 0.58 |
| 3,000 | 2 | 2 | **1,786** | 604; 942 | 493; 1,004 | 0.39; 0.66 |
| 3,000 | 1 or 2 | 3 | **2,162** | 583; 944 | 519; 1,500 | 0.42; 0.56 |
| 3,000 | The other | 3 | 1,572 | 615; 1,012 | 463; 917 | 0.50; 0.74 |
| 1,500 | 1 | 1 | 1,691 | 515; 828 | 505; 1,016 | 0.29; 0.31 |
| 1,500 | 1 | 2 | 1,682 | 513; 825 | 512; 1,032 | 0.28; 0.31 |

The two runs of seed 3 printed at once, which mixed their labels.

- **The acceptance is the leg that varies.** It mostly takes one block, and at times two or three. The hold's p99 is alike in good runs and bad ones.
- **No process fills its cores.** At 3,000 a second the gateways used about 1.0 and 0.5 of their four, and the benchmark 0.8. It sent 99% of the holds within 3 ms of their time. Single threads were not measured.
- **It is not the first seconds.** The worst run's fifths had a p99 of 1,415, 1,435, 1,470, 2,207 and 2,226 ms. At half the rate, too, the p99 stepped from about 1,320 to about 1,720 in mid-run, and stayed there.

### The look-up of each hold

A trial build (the branches `holds-trace` and `holds-trace2`) noted the time of each request, look-up, read, submission, check, batch, commit and receipt. It had no link-time optimisation, and ran two at a time on 32 cores, which made the miss larger.

**Acceptances waited in the gateway, before they were signed.** An acceptance repeats what its hold says, so the gateway read each hold from a node, at most 256 at a time.

1. A block answers 1,500 holds. Their acceptances come within about 80 ms, and the lane cuts for the next block about 230 ms after the first.
2. The reads queue at the near node, whose one core also admits the holds. Soon one takes over 100 ms, and a client then asks that node last for 10 s.
3. The other nodes are 80 ms away. With 256 reads to a round trip, at most 3,200 finish in a second, so one burst takes a whole block time, and a backlog hardly shrinks.

In all twelve runs the near node was put last within 2 s of the first acceptance, and 47 to 94% of the reads went to far nodes.

| Twelve runs each, ms | A read for each hold | Shared reads |
|---|---|---|
| The look-up: median | 233 to 2,363 | 8 to 11 |
| The look-up: p99 | 903 to 2,917 | 18 to 29; and 133 and 258 |
| From there to the answer: median | 555 to 637 | 436 to 489 |
| Both legs: p99 | 2,336 to 6,202 | 1,365 to 1,519 |
| Reads for 69,000 holds | 69,000 | 568 to 746 |

**Wrong guesses.** No entry node refused an acceptance for want of its hold, and in those first runs no read missed a hold. The admission window was not the cause either: the accepting gateway heard `busy` at most twice in a run.

| Option | Result |
|---|---|
| Look up the holds of 5 ms in one request, under one proof (`POST /v1/holds`, af5fda95) | **Chosen.** A far node then costs one round trip for a whole burst. One run still made a third of its reads there, and had a p99 of 1,475 ms |
| Allow more reads at once, or never put a node last for its queue | Not built. A validator's core would still serve 3,000 requests a second, and hash a page of 64 slots for each |
| Take holds from the account's pushed statement | Not built. An entry lacks the hold's `terms`, so a bound hold would join a shared bulk and make it fail |

The new route does not wait for the read barrier when a hold is missing, since one repeated acceptance would then delay 255 others. The gateway asks the next node for the missing ones.

Release builds of that commit and its parent then ran alternately, alone on the machine, with the benchmark unchanged. The whole run took a tenth less processor time.

| | p99 of both legs, ms |
|---|---|
| Before | **2,000**, **2,038**, **2,027**, **1,717**, **1,903**, 1,490 |
| After | 1,471, 1,478, 1,452, 1,437, 1,488, 1,615 |

**Tests.** `acceptances_share_their_look_ups_and_a_node_that_forges_or_hides_holds_changes_no_answer` and `any_open_holds_get_one_proof_of_which_nothing_can_change`.

## Not traced

- With 32 validators and blocks of 250 ms, a block commits 174 to 178 ms after it is due, the chain makes 3.8 to 3.9 a second, and the machine is a fifth used. So cores are not the limit. Most of the miss comes after the first activation.
- After a halt, 16 real validators take 11 to 12 s, as [the simulator's backlog](failover.md#new-transfers-after-a-halt) took 10.
  Those runs had 16 cores. One run alone on 32 took 6 s. In those seconds the median node used 0.41, 0.56, 0.70, 0.89, 1.11 and 0.93 cores, and the benchmark at most 1.34.
  The peak is about 19 cores, so 16 were too few for it. The slow rise would fit a window that opens gradually, but no run varied one.
- With 14,000 payers, the other clients' p99 rose by only 27 ms, and the payers' by 124 to 280. So the delay is in their node or in the benchmark's clients, and not in the chain.
  In one run alone on a machine the rises were 30 and 111 ms. The busiest node used 3.1 of its four cores, and 3.4 at most, the other nodes 0.9, and the benchmark 3.6 of its 16. That points to the node, but no run gave it more cores.
- The gateway that sends 3,000 singly signed holds a second took its near node for late about every 10 s, so about 30 to 80% of its holds entered at far nodes. It took far nodes for silent about 10 and 21 s after the start, which would fit BBR's probe of the round trip.
- Three earlier runs of the gateway at 10,000 a second, mostly with quick builds, were 46 to 107 ms behind `load`. The release build's three were at most 30 behind.
