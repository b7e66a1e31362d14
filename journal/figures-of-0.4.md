# The figures of release 0.4

This is the record of the runs that were made for releases 0.4.0 and 0.4.1, with what each showed and the targets of that time. [Performance](../docs/performance.md) has only the newest figure of each kind.

A *wait* runs from the moment a transfer is due until its sender holds a verified receipt. Up to 500 ms of it is the wait for the next block.
Figures are of release 0.4 and of one run, unless the text says otherwise. **Bold figures miss their target.**

| Job, on 150 validators | Target for the p99 | Measured |
|---|---|---|
| [3,000 Ed25519 payments a second through restarts and both migrations](#the-migration-run) | 830 ms | **884 ms** |
| [3,000 lattice payments a second, each signed singly](#lattice-accounts-on-one-core) | 950 ms | **6.3 s**, on machines that carry little more |
| [12,000 of those on four cores](#the-national-run) | 1.0 s | **The network falls behind.** 8,000 hold, at **1.8 s** |
| [65,000 payments a second through 40 gateways](#the-national-run) | 1.1 s | **16.8 s**, from a halt when two waves overlapped. About **1.3 s** with one wave down |

## The hardware

*Separate machines* are virtual machines with AMD EPYC cores, one for each of 150 validators of 40 operators. The cores have AVX-512 unless the text says otherwise. The machines lie in four regions 80 ms apart, on links of 1 Gbit/s with packets of 60 KB.
Their traffic passes through tunnels that use the same cores. Their hosts are shared and withhold processor time, so figures move by a fifth from hour to hour.
The clients have eight cores each and sit in one region. Accounts follow a Zipf law, and the busiest entry node takes a fifth of the load.

[`scripts/run-apart.py`](../docs/testing.md#on-separate-machines) makes each of those runs, and this page gives the options of its `prepare` step. The script holds every acknowledgement and balance against the chain, and audits the chain from genesis.
Unless the text says otherwise, every payment got a receipt, nothing was lost, and the audit passed. The builds were made shortly before the release, and [the journal](national-run.md) names each.

*One machine* is a virtual machine with 32 cores. [Testing](../docs/testing.md#regions) says how it emulates regions. A *quick build* lacks link-time optimisation, and verifies Ed25519 signatures more slowly than a release build.

## The migration run

Validators of one core take 600 s of load, at 3,000 payments a second between a million Ed25519 accounts (`--accounts 1000000 --max-block-bytes 33554432`).
From 100 s on, eight waves of 28 to 30% of the weight go down for 40 s each: by a clean stop, by a kill, or by being frozen and then losing power. Hybrid and lattice votes each activate while a wave is down.
The build predates the last changes to batching and to dates, and the run was not repeated after them.

![The median and the p99 wait in each two seconds of the migration run](../docs/images/migration-run.svg)

| | Target | A block every 500 ms | Target | Every 250 ms, for 270 s and four waves |
|---|---|---|---|---|
| Median wait | | 589 ms | | 508 ms |
| p99 | 830 ms | **884 ms** | 600 ms | **865 ms** |
| p99 under classical, hybrid and lattice votes | | 838, 897, 929 ms | | 688, 940, 934 ms |
| p99 of the worst ten seconds | 1.0 s | **1.56 s** | | 1.14 s |
| Longest gap between commits | 0.8 s | **1.26 s** | | 0.78 s |
| From a restart to voting: each wave's median | 3 s | **4.4 to 5.4 s** | | 4.5 to 7.5 s |
| The slowest restart | 5 s | **11.9 s** | | 17.6 s |
| Sent by a validator for a hybrid block | 1.30 MB | 1.28 MB | | 1.17 MB |
| Processor time of a node for a hybrid block | | 86 ms | | 72 ms |
| Peak memory of a node | | 441 MB | | 394 MB |

- With every validator up and classical votes, the p99 of most two seconds is 810 to 835 ms. With a wave down a quorum needs nearly every remaining vote, which adds about 20 ms, and hybrid votes add 25 more.
- The longest gap came when a leader froze just as its block was due, and the others waited 520 ms for it.
- Blocks of 250 ms do not keep their pace with a wave down: a block then takes 216 ms to store, and the chain makes 3.4 a second. [Quicker blocks](quicker-blocks.md) has what was tried.
- This release is no quicker here than 0.3. On the same machines, 0.3's waits were within 10 ms of these in the calm and the first wave, and its first two waves voted again after 4.1 and 3.9 s.
  Its whole run, on other machines, had a p99 of 868 ms, a worst ten seconds of 1.16 s, and a longest gap of 0.78 s.

### Quick blocks and near nodes

This run had a block every 250 ms, and a client that chose nodes of its own region. It ran on [the machines without AVX-512](#what-150-machines-of-one-core-serve), and its power loss was a freeze and a kill.

```text
--accounts 1000000 --max-block-bytes 33554432 --block-ms 250 --near --seconds 200 --waves 3 --first-wave 20 --migrate-at 40 100
```

The p99 was **867 ms**, against a target of 520. The median was 528 ms, and the worst ten seconds had a p99 of 1.31 s.

| | All up, classical votes | A wave down, hybrid votes |
|---|---|---|
| p99 of each two seconds | 569 to 632 ms | 725 to 1,005 ms |
| From a block's due time until the median validator votes prepare; votes commit; has stored it | 79; 133; 197 ms | 78; 162; 255 ms |
| Blocks a second | 3.8 | 3.0 |

The bottleneck is the two rounds of votes. With a wave down each takes 84 ms, where the distance needs 40, so a block lasts longer than its interval. The machines are half idle.

### Lattice accounts on one core

Each of 3,000 payments a second is signed singly, by one of 100,000 lattice accounts (`--suite lattice --seconds 200 --waves 3 --first-wave 20 --migrate-at 40 100`).
This too ran on the machines without AVX-512, with a freeze and a kill as its power loss. That rate is [about all that they carry](#what-150-machines-of-one-core-serve), so they work off a delay slowly.

| | Target | Measured |
|---|---|---|
| Median wait | | 1.62 s |
| p99 | 950 ms | **6.27 s** |
| p99 of the worst ten seconds; longest gap between commits | | 10.6 s; 1.75 s |
| From a restart to voting: each wave's median; the slowest | 5; 8 s | **7.9 to 12.5; 20.9 s** |

The bottleneck is the one core of the slowest validators that a quorum needs. From the second wave on, the median validator signed its prepare vote 169 ms after a block was due, and the last needed one after 488 ms.
The three that were most often last had at most a tenth of their core left. The chain then made 1.1 blocks a second. The longest waits began as the first wave returned, and the second went down just before the first was wholly back.

Release 0.3 did not run on these machines, so it is not known whether it is quicker there. [On others](one-core.md#beside-release-03), with one wave, its p99 was 1.95 s.
Give validators more than one core for such a load. [An easier run](one-core.md#whole-runs) had quicker machines, 20,000 accounts, one wave and a trial build. Its p99 was 1.27 s, and its wave voted again after 5.1 s at the median.

### Hash-based votes

Validators of four cores went through all five eras at 3,000 Ed25519 payments a second, with none down (`--workers 4 --seconds 230 --waves 0 --migrate-at 30 70 110 150 190`, a quick build).
The target under SLH-DSA is two blocks a second, and a p99 of 1.2 s.

| Votes | p99 | From due to commit | Sent by a validator for a block | A node's processor time for a block |
|---|---|---|---|---|
| Ed25519 | 869 ms | 176 ms | 0.28 MB | 120 ms |
| Ed25519 and ML-DSA | 924 ms | 196 ms | 1.33 MB | 162 ms |
| ML-DSA | 919 ms | 204 ms | 1.42 MB | 166 ms |
| ML-DSA and SLH-DSA | **1,471 ms**, at **1.8** blocks a second | 468 ms | 6.66 MB | 491 ms |
| SLH-DSA | **1,288 ms**, at **1.9** blocks a second | 431 ms | 5.57 MB | 476 ms |

Under SLH-DSA each of a block's two rounds of votes takes 140 to 160 ms in place of 50. Checking those votes takes half of a node's processor time.

## The national run

This is the migration run with four cores a validator, blocks of 64 MiB, and only lattice accounts. A disk holds only minutes of it, so it is cut short. Its power loss is a freeze and a kill.
Its waves go down 60 s apart, whether or not the one before votes again.

```text
--workers 4 --suite lattice --rate 65000 --seconds 135 --waves 2 --first-wave 15 --migrate-at 30 85 \
  --gateways 40 --dated --failures kill "silent power loss"
--workers 4 --suite lattice --rate 8000 --seconds 190 --waves 3 --first-wave 15 --migrate-at 35 95
```

The gateways and their callers had eight machines, and a release build. The run at 8,000 a second had three clients and an earlier quick build, which sent four batches a block where this release sends two.

| Payments a second | 65,000 through 40 gateways | 8,000, signed singly |
|---|---|---|
| Median wait | 966 ms | 876 ms |
| p99. The targets are 1.1 s through gateways, and 1.0 s at 12,000 signed singly | **16.8 s** | **1.82 s** |
| p99 of the worst ten seconds | 20.9 s | 2.7 s |
| Blocks a second | 1.6 | 1.8 |
| From a restart to voting: each wave's median; the slowest | 20 and 30 s; 49 s | 5.5 to 6.1 s; 76 s |
| Busy cores of the median validator, with a wave down | 0.9 | 1.7 |

![The median and the p99 wait in each two seconds of the national run, at 65,000 payments a second through 40 gateways](../docs/images/national-run.svg)

**Through gateways, the p99 comes from a halt of 11.9 s, because restarted validators catch up too slowly.** They execute only about twice as fast as the chain grows, on 1.4 of their four cores.
Half of the first wave did not vote yet when the second froze, so 43% of the weight was absent. Waits were normal 11 s after the halt. At such a rate, restart validators only once the last ones vote again.

Outside that halt the run misses its target too, by less:

| Through gateways | All up, seconds 4 to 14 | A wave down, 20 to 54 | It returns, 56 to 74 |
|---|---|---|---|
| p99 of two seconds: the median one; the worst | 1.06; **1.19 s** | **1.31; 1.46 s** | **1.56; 2.02 s** |
| From a block's due time until it is stored | 254 ms | 433 ms | 486 ms |
| The mean payment's time: in the network; for its certificate; in its gateway | 587; 5; 50 ms | 836; 20; 49 ms | 976; 23; 55 ms |

With 29% of the weight down, a quorum can spare only about six validators, so it waits for the slowest machines. A tenth of the hosts withheld 1.7 of the four cores or more. A gateway used 0.3 of a core.

**The network does not carry 12,000 singly signed payments a second through the waves.** On the same machines and build as the gateways' run, it made under one block a second with a wave down.
The last needed prepare vote was then signed after 370 to 530 ms, and the median one after 160 to 270, while the median validator used 1.5 cores. Every payment got a verified receipt, at a median of 2.1 s and a p99 of **146 s**.
**That run's audit covered only its first 25 s,** because the audited node had fallen behind and still lacked later signatures. [The journal](national-run.md#the-fourth-run) has the traces.

## What 150 machines of one core serve

These runs had a release build, classical votes and 100,000 accounts, which were dated for Ed25519 and lasting for lattices. **The machines lacked AVX-512.**
An Ed25519 signature then takes 20 µs to verify, against [6 to 12 with AVX-512 IFMA](batch-verifier.md). Release 0.3 did not run on them, so [its higher rates](one-core.md#what-150-machines-answered) cannot be compared.

```text
--waves 0 --migrate-at --suite lattice --rate 1200 2400 4500 --seconds 6 120 12
--waves 0 --migrate-at --dated --rate 6000 12000 --seconds 4 120
--waves 0 --migrate-at --dated --rate 10000 20000 25000 30000 35000 --seconds 4 14 14 14 14
--waves 0 --migrate-at --dated --bulk 16 --rate 20000 40000 55000 120000 --seconds 4 120 16 10
```

| Payments a second | Lattice, signed singly | Ed25519, signed singly | Ed25519 in bulks of 16 |
|---|---|---|---|
| Target: holds for two minutes with a p99 under 1.5 s | 4,500 | 35,000 | 120,000 |
| The highest rate tried that held; its p99 | **2,400**; 1.13 s | **12,000**; 1.40 s | **40,000**; 0.95 s |
| The next rate tried; its p99 | [3,000](#lattice-accounts-on-one-core), with waves | 15,000; 1.90 s | 55,000 for 16 s; 1.66 s |
| Answered while the target's rate is offered | 3,050 | 22,800 | 70,200 |
| The median core then: verifying; executing; the consensus thread | 23; 4; 10% | 47; 11; 5% | 15; 24; 7% |
| Outside the node, mostly the tunnel; withheld by the host; left | 30; 12; 16% | 18; 9; 4% | 22; 8; 16% |
| From a block's due time until the median validator has its batches; votes prepare; has stored it | 254; 316; 590 ms | 357; 640; 776 ms | 150; 678; 818 ms |

The one core is the bottleneck each time. With lattice payments, the consensus thread and the tunnel take more of it than verifying does. Single Ed25519 payments fill it with verifying. With bulks, verifying and executing a block takes longer than the block's interval, and the votes wait for that.

### A power loss under load

The target is a worst ten seconds of 1.2 s when 30% of the weight loses power at 25,000 Ed25519 payments a second. **These machines do not carry that rate:** in the ramp above, with every validator up, its p99 was 6.8 s.
So 29% froze and then lost power at 15,000 a second, which is two thirds of what the machines answer at most.

```text
--migrate-at --dated --rate 7000 15000 15000 15000 --seconds 4 120 40 20 --waves 1 --first-wave 124 --failures "silent power loss"
```

The worst ten seconds had a p99 of 2.0 s before the loss, **2.2 s** during it, and **3.1 s** as the validators returned. They voted again after 15 s at the median, and the slowest after 23 s. The median core had 18% left before and during the loss.

## 499 machines of one core

**499 validators of one core stay correct, but do not keep their pace at 3,000 Ed25519 payments a second.** A committee may have 1,024 members.
The machines lacked AVX-512, and ran a release build. In each of two loads on one chain, 29% of the weight was frozen, killed and started again.

```text
--seconds 120 --waves 1 --first-wave 50 --failures "silent power loss" --migrate-at 25
```

The chain fell so far behind that hybrid votes began only as that load ended. So a second load ran for 76 s, with its wave down from 30 to 60 s. All 588,000 payments settled, nothing was lost, and the audit passed.

| | Target | Classical votes, up to the activation | Hybrid votes |
|---|---|---|---|
| p99 of the worst ten seconds | 1.6 s | **12.7 s** | **31.6 s** |
| Median wait; longest gap between commits | | 3.1 s; 9.5 s | 20 s; 12.4 s |
| From its due time until a block is stored: with no load; under load, once the wave is known to be down | | 191; 435 ms | 306; 931 ms |
| From a restart to voting: median; slowest | | 14; 81 s | 21; 48 s |
| Peak memory of a node | | 337 MB | 390 MB |

- **A sudden change breaks the pace first.** The start of each load and the first wave's freeze stalled the chain for 7 to 12 s at a time. Nodes then gave up relays, and sent up to 2,600 messages a second in place of 600.
  The test network may have begun those stalls, since at this size it delays packets on links that were quiet for half a minute. The run could not tell the two apart.
- **Between stalls, batches are late.** With every validator up and classical votes, the median one had a block's batches after 493 ms, and the chain made 0.9 blocks a second. Half of a machine's busy time was outside the node, mostly in its tunnel.
- Four validators on starved hosts lagged even with no load. They registered no lattice key, and the restart times leave out those that never voted again.

[The journal](one-core.md#499-validators) has the trace.

## What one machine serves

An otherwise idle AMD EPYC with 32 cores and no AVX-512 IFMA ran release builds of 0.3 and of this release in turn, on loopback with pinned cores and one disk. This release's load drove both.
Each figure is the highest rate of one run that held with a p99 under 1.5 s. **A step lasted 12 s, and the targets ask for two minutes.** Every run in the tables was audited, and lost nothing. **All three targets are missed.**

| Payments a second, with four validators | Release 0.3 | This release | Ratio of the medians | Target |
|---|---|---|---|---|
| Lattice, signed singly, two cores each | 17,200; 16,300; 15,300 | 19,800; 19,800; 18,700 | **1.22** | 1.4 |
| Ed25519, signed singly, four cores each | 107,000; 120,000; 114,000 | 123,000; 139,000 | **1.15**, from two runs | 1.5 |
| Ed25519 in bulks of 16, four cores each | 393,000; 417,000; 442,000 | 379,000 | **0.91**, from one run | 1.5 |

Steps were 4 to 19% apart, and the runs with 120,000 and 139,000 ended before a step failed. On another such machine, this release held 400,000 in bulks for 8 s in each of three runs.
Its Ed25519 accounts are dated, since the log takes only 40,000 lasting references a second until a proposal raises that.

| This release, at the highest rate that held | Lattice | Ed25519 | Bulks |
|---|---|---|---|
| A node's µs a payment; 0.3's | 86 to 99; 78 to 99 | 25 to 27; 24 to 27 | 6.1; 5.0 to 5.4 |
| Its cores in use; 0.3's | 86 to 91%; 68 to 77 | 82 to 84%; 70 to 73 | 58%; 49 to 60 |
| Share of its time in the signature library | 67% | 70% | 26% |
| In the executor and its workers; on the consensus thread | 4%; 10% | 13%; 3% | 43%; 5% |
| The rate with no idle core | 21,700 | 157,000 | 524,288, which fills two blocks a second |
| The rate if only verifying took time | 32,000 | 220,000 | The same |
| The rate that the target takes | 22,800 | 170,000 | 625,000 |

Verifying limits singly signed payments, and this release gains by leaving fewer cores idle. Bulks fail with idle cores: executing is their largest cost, and blocks are executed, stored and applied in turn. What lengthens their p99 is not traced.

In an overload, six validators of one core were offered 20,000 lattice transfers a second for 20 s, beside the lattice runs above. The target is a p99 of 2.5 s. The peak was not measured, so neither was the share of it that is kept.

| | Release 0.3 | This release |
|---|---|---|
| Answered a second | 9,429; 10,450; 9,341 | 10,425; 10,534; 9,347 |
| The p99 of those, s | 4.4; 3.8; 5.3 | **2.2; 1.9; 2.4** |
| Seconds at 7,000 a second until the p99 stayed under 1.5 s | 8; 1; 1 | **13; 11**; 1 |

```sh
common="bench capacity --max-block-bytes 67108864"   # for 0.3, add --keyturn FILE and leave out --dated
keyturn-lab $common --validators 4 --cores 2 --phases hold --seconds 12 --rate 19800 --suite lattice --accounts 4000
keyturn-lab $common --validators 4 --cores 4 --phases hold --seconds 12 --rate 123000 --dated --accounts 20000
keyturn-lab $common --validators 4 --cores 4 --phases hold --seconds 12 --rate 379000 --bulk 16 --dated --accounts 20000
keyturn-lab $common --validators 6 --phases overload --saturation 10000 --rate 7000 --give-up-ms 100 --suite lattice --accounts 4000
```

[The journal](payment-cost.md#the-rates-that-hold) has every step.

### What the clearing ledger costs plain payments

The target is at most 5%. Commit 258987f3, which completed [the ledger](../docs/clearing.md), ran in turns with itself less the ledger's four commits. These are medians and ranges of four runs of release builds, on a quiet machine.
The first three rows have four validators of one core. [The journal](measuring-0.4.md#the-clearing-ledger) has the commands.

| | Without the ledger | With it | Cost |
|---|---|---|---|
| `bench capacity`, 20,000 single payments a second: a node's ms a block | 327 (320 to 333) | 315 (301 to 334) | None |
| 120,000 a second in bulks of 16: the same | 126 (123 to 128) | 126 (119 to 131) | None |
| An overload of 60,000 a second: thousands answered a second | 35.4 (30.5 to 36.4) | 32.9 (31.4 to 37.4) | **7%**, within the runs' spread |
| `bench ledger`: thousands a second, singly | 57.6 (57.0 to 58.4) | 56.4 (54.8 to 57.4) | 2% |
| In bulks of 16 | 266 (256 to 272) | 262 (239 to 270) | 1.5% |
| In bulks of 256 | 313 (305 to 353) | 328 (314 to 358) | None |

## Quick blocks and faults on one machine

These are runs of `keyturn-lab bench migration --round-trip-ms 80` at 3,000 payments a second, with a release build. Each was audited, and lost nothing.

| Options | Figure | Target | Each run |
|---|---|---|---|
| `--validators 32 --block-ms 250`, for 120 s with eight or nine waves | p99 | 560 ms | **728, 822, 841 ms** |
| | p99 under classical; hybrid; lattice votes | | 569 to 588; 767 to 1,028; 656 to 1,028 ms |
| The same with `--seed` 1, 2 and 3, in turns with release 0.3 | p99 | 560 ms | **739, 733, 864 ms**. Release 0.3 had 809, 733, 741 |
| `--validators 16 --seconds 75 --scenario slow-disks` | The worst ten seconds | 1.2 s | 1.11, 1.04, 0.99 s |
| `--validators 16 --scenario halt` | From the end of a halt of 40 s until waits are normal | 5 s | **11, 12, 11, 12 s** on 16 cores; **6 s** on 32 |

With 32 validators, the two releases differ by less than their runs do. A halt leaves a backlog of 120,000 payments. The halts on 16 cores ran two at a time, and their host withheld nearly three of its 32. The other had a quiet machine to itself.

## The gateway

```text
keyturn-lab bench gateway --round-trip-ms 80 --rate 10000 --seconds 20 [--earlier 1000000] [--http1] [--holds]
```

One lattice account pays through one [gateway](../docs/gateway.md) on two cores. Each payment is one request, timed at its caller, and each answer is then held against the verified statement. No answer was wrong.
Meanwhile `load` sends 3,000 transfers a second of other accounts. Four hybrid validators have one core each, in four regions on one machine. The first and last rows are runs of 20 s with a release build. During the first, the machine's other 16 cores wrote a large genesis. The last had an AMD EPYC of 32 cores to itself. The others are runs of 6 to 20 s, mostly with quick builds.
The target is 10,000 requests a second, with a p99 within 100 ms of `load`'s.

| Requests a second | Callers' p99, ms | `load`'s p99, ms |
|---|---|---|
| 10,000 over HTTP/2 | 846, 827, 835 | 864, 830, 805 |
| The same after a million earlier payments | 848, 833, 904 | 812, 823, 857 |
| 10,000 over HTTP/1.1 | 873, 814, 823, 858 | 813, 820, 826, 829 |
| 20,000 over HTTP/2 | 1,165, 1,168, 927 | 860, 883, 840 |
| 20,000 over HTTP/1.1 | 1,295; and 6,115 and 11,780 on a host that withheld processor time | |
| 3,000 holds with their acceptances, through two gateways. The target is 1,700 ms | 1,471, 1,478, 1,452, 1,437, 1,488, 1,615 | |

At 10,000 a second the gateway spends 70 to 90 µs on a payment. That of 0.4.0 took about 180 MB, and this one [takes more](#release-041-against-040). It is no slower [after 43 million earlier payments](#after-a-days-payments). Its two cores are full at about 30,000 a second over HTTP/2. Over HTTP/1.1, 20,000 fill 85% of them, so it does not catch up after a stall.

A hold and its acceptance take one block each, and 1,090 to 1,150 ms together at the median. The slowest pair of each run took 1,480 to 1,882 ms. Those runs had no other traffic, and the two gateways shared four cores.

## A bank's clients

Unless a row says otherwise, these ran with a quick build on one machine that other work kept busy, on loopback, with a lattice account.

| Job | Result | Method |
|---|---|---|
| Single payments through the Rust client | All of 5,000 a second, at a p99 of 740 to 830 ms | [`pay_concurrently`](../crates/client/examples/pay_concurrently.rs) on two cores, beside 3,000 other transfers a second; three runs of 10 s |
| Through the Python client | 801 to 974 a second, at a p99 of 1.4 to 1.8 s | [`bench_paying.py`](../clients/python/tools/bench_paying.py) with 1,000 threads, likewise |
| A payment by the command line, if one of four nodes lies or never answers | 414 to 521 ms, and 585 if all are honest | `scripts/bench-bank.py liar`; medians of 20. Not every payment asks that node |
| Downloaded for each payment, at one a second. The target is one certificate | One certificate of 17.2 KB, and 1.5 KB of headers and receipt. A new client also takes two or three certificates, and the changes of committee | `keyturn load --rate 1` for 20 and 60 s with a release build, against seven hybrid validators; counted by route at a proxy |
| A pacs.008 of 1; 100; 10,000 payments, until its pacs.002 | 271; 277; 1,016 ms | `scripts/bench-bank.py iso20022`; medians of nine |
| A camt.053 of 9; 900; 90,000 entries | 15; 39; 2,391 ms | The same; medians of five |

### After a day's payments

One lattice account had made 43 million payments with `keyturn pay`, and another was new. Each had a network of one validator, and they were timed in turns. All programs were release builds, and shared five cores of a busy machine, on loopback.
The callers were `keyturn load --gateway URL --rate 10000 --seconds 20`, beside 300 other transfers a second. Every payment settled, and no answer was wrong.

| The gateway, in ms | New account | After 43 million |
|---|---|---|
| From its start, with nothing but its keys, until it is ready | 43, 36, 38 | 45, 44, 44 |
| p99 at 10,000 payments a second, straight after that start | 603, 582, 595 | 601, 597, 579 |
| The same once it has its [index of references](../docs/gateway.md#look-ups-and-receipts) | 819, 557, 556 | 567, 564, 558 |

The other transfers' p99 was 542 to 569 ms. The run of 819 ms overlapped another benchmark. Building the index took about five minutes and 341 MB of disk. A repeat of the account's first payment got its first outcome within 60 ms, and paid nothing.

| The command line, in ms; medians of 30 | New account | After 43 million |
|---|---|---|
| A payment | 379 | 352 |
| A payment from a wallet with nothing but its keys | 398 | 346 |
| Making a draft, and signing it | 100 | 111 |

`scripts/bench-bank.py orders --validators 1 --orders 43000000` times those three jobs on one account, before and after its payments.

## Serving clients

`keyturn-lab bench serving --cores 1 --seconds 8 --accounts 200000` puts clients on one of four validators, beside 3,000 other payments a second. Each figure is the range of three runs of a quick build, in turns with release 0.3, on one quiet machine.

| | Release 0.3 | 0.4 |
|---|---|---|
| An entry of a statement: with almost no other traffic; beside that traffic | 25 to 31 µs; 303 to 356 µs | 28 to 36 µs; 37 to 38 µs |
| A payment's p99, with a read of its account | 521 to 534 ms | 532 ms |
| The same beside 1,000 readers of statements; of balances | 550 to 552 ms; 645 to 660 ms | 554 to 557 ms; 603 to 622 ms |
| The p99 of 10,000 followers' lag behind the commit | 22 to 29% were not told | 20 to 28 ms |
| `--cores 4 --phases payers --payers 10000`: p99 | Not run | 582 to 596 ms |
| With `--payers 14000 --payers-rate 20000`, in a release build | 64 to 89% got no receipt at their first try | All did, at a p99 of **652 to 798 ms**. The usual p99 was 515 to 532 ms, and the target is 100 ms more |

In the last row, 0.4 ran on another day than 0.3, beside another benchmark. Its node used 2.2 to 2.5 of its four cores. One run alone on a quiet machine had **639 ms** against a usual 528, and the node used 3.1 cores. The target of 20,000 connections is untried, since the machines allowed a process only 20,000 open files.

**The bottleneck is the burst of HTTP answers after each block.** In two traced runs on a shared machine, with a p99 of 722 and 738 ms, a block's 10,000 answers took 120 to 240 ms from the first to the last. The first came 90 ms after the block's time, where 11 to 14 ms is usual.
Half of the requests were taken within 5 ms, but the slowest hundredth waited over 250 ms. When other work left the node little more than one core, it closed connections, and 85% or more of the payments got no receipt within 5 s.
For such rates, send bulks or use [gateways](../docs/gateway.md). [The journal](gateway.md#payers-with-no-gateway) has the trace.

## A large state

```sh
scripts/bench-state.py open 1000000
scripts/bench-state.py open 90000000 --lattice 10000000   # 65 GB of disk
```

One validator with eight workers ran a release build, on a machine whose other cores ran other benchmarks. A restart follows a kill, with none of the node's files in the page cache.

| | Target | Measured | Runs |
|---|---|---|---|
| Lattice accounts opened a second: a million; ten million | 20,000 | 24,100 to 24,300; 25,100 | 3; 1 |
| Bytes written meanwhile, for each byte of blocks | 2 | **2.96; 3.45** | 3; 1 |
| Peak memory with 100 million accounts, 10 million of them lattice | 16 GB | **20.9 GB** | 2 |
| From its restart, just after those openings, until it votes | 15 s | **82, 84 s** | 2 |
| A start from a genesis of 90 million Ed25519 accounts | | 19 s, in 17.5 GB | 1 |

- A million openings write 2.26 GB of blocks, 2.10 GB of the signing record, which copies each batch, and 1.96 GB of keys. Changes of keys were not measured.
- The restart reads 34 GB, and redoes the blocks since the last snapshot. It takes 198 to 223 s of processor time, of which 35 are on the executor's one thread.

## The index of references

`keyturn-lab bench long-log --cores 1 --seconds 50` runs two networks of four validators in turns, at 3,000 payments a second. The second has its files dropped from the page cache twice a second.
These are three turns of a quick build on one machine. The target is a p99 within 3% of the first network's.

| | An empty log | 300 million references |
|---|---|---|
| The p99 wait | 548; 549; 596 ms | 550; 550; **639** ms |
| From a killed validator's start until it votes | 1.5; 1.9; 2.0 s | 1.9; 1.9; 1.9 s |
| A node's peak memory; the most that it can have had cached | | 862 MB; 559 MB |

A node gives the index's filters at most 768 MiB, which covers 500 million references. With the share of filters that it has at 3.6 billion, `keyturn-lab bench references --index-only` took 15 µs a payment in place of 1.6.

## A long history

```sh
keyturn-lab bench aged --blocks 31500000 --committee-changes 300 --workers 8
keyturn-lab bench archive --store-port PORT --validators 1 --block-ms 50 --epoch-blocks 200 lookups --payments 5000000
```

Each ran once, with a release build and its files in memory, on one machine whose cores other work had filled. The chain has a tenth of the 315 million blocks that its targets are for.
The archive held 5.4 million lasting payments, and 30 ms were added to each request to it.

| | Target | Measured |
|---|---|---|
| A wiped validator votes | 30 s | 1.5 s |
| A new node follows | 60 s | 7.3 s |
| The wiped validator has checked every header | 400 s | 64 s, which would be **640 s** for the whole chain |
| The p99 of 100 old receipts from the archive: by id; by reference | 300; 1,000 ms | 249; 110 ms |

## Release 0.4.1 against 0.4.0

The other figures on this page predate 0.4.1. These are the ranges of three runs of each release build, in turn, on loopback of one machine with 32 cores. Each ran its newest protocol version.

```text
keyturn-lab bench migration --validators 20 --seconds 60 --seed 1
keyturn-lab bench capacity --validators 4 --cores 1 --phases climb --rate 28000 --seed 1 --dir /dev/shm
keyturn-lab bench gateway --cores 2 --rate 20000,25000,29000,33000,36000 --seconds 5 --dir /dev/shm
```

| | 0.4.0 | 0.4.1 |
|---|---|---|
| The migration's p99 | 571 to 575 ms | 570 to 573 ms |
| The nodes' highest rate with a p99 under 1.5 s, in steps of 15% | 32,200 | 37,030 |
| The same for a gateway | 33,000 | 33,000 to 36,000 |
| A gateway's peak memory at 20,000; at 33,000 a second | 289 to 291; 520 to 540 MB | **404 to 444; 681 to 727 MB** |

## Figures of earlier releases

Release 0.4 was not measured in these cases. The runs on separate machines were short, and were not audited.

| Case | Figure | Release and method |
|---|---|---|
| The most that 150 validators of four cores carried at a p99 under 1.5 s | 300,000 in bulks of 16, for 12 s. 130,000 signed singly had a p99 of 1.8 s | Shortly before 0.3, separate machines |
| 29% of the weight on links of 50 Mbit/s with 2% loss; on slow disks; on starved cores, among 150 validators | A worst ten seconds of 1.10; **1.57**; 0.92 s | The same. [Scenarios](../docs/testing.md#scenarios) has such faults for one machine |
| A signer 2 ms away | The p99 rises by 1 to 3%, and by 3 to 39% on a disk that syncs in 4 ms | 0.2, `keyturn-lab bench signer` |
| A chain of 315 million blocks, which is five years | A wiped validator votes after 0.9 s, and has checked every header after 266 s. A new node follows after 25 s | 0.2, `keyturn-lab bench aged --workers 8`, with files in memory |
| A client's first verified balance, after 3,000 changes of committee | 689 MB from genesis, and 0.65 MB from a recent checkpoint | The same |
| An audit at depth `transfers` | 340,000 to 374,000 transfers a second on 27 cores. Split over 16 machines, it was 10.8 times as fast as on one | 0.1; and 0.3 |
