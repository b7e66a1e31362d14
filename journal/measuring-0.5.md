# Measuring release 0.5 on one machine

**Problem.** Most of this release's figures for one machine came from a busy one, and several had never been taken beside release 0.4.1. One library had been added for a processor that we could not try.

| Target | Result | |
|---|---|---|
| A node's time for a payment: 0.85, 0.75 and 0.6 of 0.4.1's | 0.95, 0.96 and 0.91 | **Missed** |
| 2.1 bytes to disk for a byte of body | 2.01 for lattice payments, and 2.5 to 2.6 for the others | **Missed** for those |
| A gateway on two cores takes 10,000 a second, with plain references | Its p99 was at most 27 ms above `load`'s | Met, but for two runs on a starved host |
| The same with every other kind | 62 to 83% are paid with `BIC/` references, and without a UETR | **Missed** |
| 10,000 followers within a second | 17 to 22 ms | Met |
| An old chain: a wiped validator in 30 s, a new node in 60 | 1.9 and 16 s at worst | Met with all the handovers and a hundredth of the blocks |
| A wiped validator twice as fast, with a full window | 1.5 times | **Missed** |
| A new follower likewise | 7.3 times | Met |
| 100 million accounts: 20 s in 16 GB | 17.9 s in 15.6 GB. With blocks to redo, 10.9 to 31.2 s in 15.9 to 16.9 GB | **Missed** with those |
| Closing a network costs at most 5% | Up to 2.4% of the processor | Met, but for one p99 on a starved host |

## The method

There were four series. Each had a fresh virtual machine with 32 cores of an EPYC without AVX-512, which ran nothing else. Release 0.4.1 (4fdc2947) and the new build ran in turn, three times each, both built as shipped.
Every run drew new seeds, and the lab's accounts follow a Zipf law. A cell lists all three runs in order. Two to four rows ran at once, each on cores of its own.
The host had other tenants. This is how long all cores together waited for it, in runs of 30 to 260 s:

| Series | The new build | In 0.4.1's turns, s | In the new build's |
|---|---|---|---|
| 1 | 1f3eb5e2 | 1; 1; 0 | 39; 40; 1 |
| 2 | 81f6bcfd | 27; 122; 195 | 30; 114; 172 |
| 3 | 9672c790 | 47; 0; 129 | 6; 248; 100 |
| 4 | 9864964f | 1; 1; 2 | 0; 0; 0 |

## A payment's cost

`keyturn-lab bench capacity --keyturn BUILD --validators 4 --cores 1 --phases hold --seconds 15 --max-block-bytes 67108864`, on protocol version 6.
The time is that of the four processes in `/proc` over the last 14 s, for each payment offered. The bytes are their `write_bytes` over the growth of their bodies. Every audit passed, with nothing lost and no wrong balance.

| | 0.4.1, µs | Now | Ratio of medians | 0.4.1, bytes | Now |
|---|---|---|---|---|---|
| `--rate 6000 --suite lattice --accounts 20000` | 97.4; 93.3; 96.8 | 92.2; 94.5; 87.7 | 0.95 | 2.04 | 2.01 |
| `--rate 40000 --dated --accounts 100000` | 24.6; 24.3; 24.3 | 24.1; 24.7; 23.0 | 0.99 | 2.69 to 2.77 | 2.48 to 2.51 |
| The same at 28,000, in series 2 | 30.3; 31.9; 32.3 | 27.7; 30.6; 30.7 | 0.96 | 2.63 to 2.69 | 2.58 |
| `--rate 130000 --dated --bulk 16 --accounts 100000` | 5.67; 5.61; 5.58 | 5.23; 5.12; 4.82 | 0.91 | 2.61 | 2.57 |

Only the gain in bulks is clear of 0.4.1's range. The third pair, which hardly waited for the host, gives 0.91, 0.95 and 0.86 in series 1.
**The row of 40,000 says little,** since that rate fills a core without IFMA, and both builds fell behind. The p99 was 1.56 to 1.69 s on 0.4.1, and 2.15, 2.22 and 1.58 s now, where the first two lost time to the host.
A node's peak memory grew by 40 to 80 MB.

**What stands in the way.** These are shares of one node of b5b97620 from `perf`, in one run each on a busy Xeon with IFMA, among 20,000 accounts. They include the opening of the accounts.

| Threads | Ed25519, at 25,000 a second | Bulks of 16, at 90,000 |
|---|---|---|
| Verifying batches | 39% | 23% |
| Checking at admission | 15% | 6% |
| Executing | 22% | 40% |
| Indexes and snapshots | 3% | 9% |
| HTTP, links, the log and the rest | 21% | 22% |
| Across all threads: SHA-256; copying; the kernel | 8; 6; 6% | 18; 6; 7% |

Beside signatures, hashes and copying, no function has 3%. So no one change would reach an aim, as [the roofline](cheaper-payments.md#the-roofline) had said. The extra bytes are [snapshots, which we chose to keep](cheaper-payments.md#the-bytes).

## The library of interleaved hashes

One binary picked its way of hashing from a variable, and ran `bench ledger --dated --bulk 256 --transfers 100000 --accounts 100000 --blocks 20 --threads 4` in turn, alone on the machine of series 2.

| µs a payment: the median and the range | Runs | Executing | A replay |
|---|---|---|---|
| One hash after the other | 18 | 0.37 (0.26 to 0.40) | 0.57 (0.43 to 0.60) |
| `tape-sha256` | 18 | 0.36 (0.26 to 0.40) | 0.55 (0.37 to 0.60) |
| Commonware's, without AVX-512 | 12 | 0.375 (0.28 to 0.40) | 0.585 (0.45 to 0.65) |

Six pairs in series 1 gave 0 to 11% of a replay. So it may gain a few per cent of the ledger, which is less of a node. We had expected far more, from its makers' figure of 1.4 times for a tree's nodes.
That does not pay for a young library under the state root. d6699018 added it, and b5b97620 removed it.

## The gateway

| `bench gateway --round-trip-ms 80 --rate 10000 --seconds 20` | 0.4.1 | Now |
|---|---|---|
| Callers' p99, ms | 825; 841; 830 | 857; 829; 861 |
| `load`'s | 812; 805; 837 | 886; 815; 843 |
| The gateway's µs a payment | 82; 95; 80 | **94; 107; 97** |
| Its peak, MB | 286; 327; 292 | 211; 200; 214 |

That looked like a fifth more time for a payment. But only the new build had `bench-names.py` running on other cores, so series 4 gave both the same neighbours, on loopback for 12 s.

| | 0.4.1 | Now |
|---|---|---|
| HTTP/2: the gateway's µs; the callers' p99 above `load`'s, ms | 85, 90, 89; 16 to 24 | 94, 94, 91; 20 to 26 |
| `--http1`: the same | 84, 87, 91; 22 to 40 | 91, 92, 88; 27 |
| `--holds --rate 5000`: the p99 until the acceptance, ms | 1,199; 1,213; 1,232 | 1,076; 1,063; 1,065 |

**So a payment costs the gateway 4 to 6% more.** We did not look for the cause.

`scripts/bench-names.py --seconds 8` ran with the gateway held to two cores by `taskset`, a lasting account, HTTP/1.1 and one transaction in each message. It cannot drive release 0.4.1.

| Reference | Paid of 10,000 a second | The p99 of the answers, s | At 5,000 a second, s | µs a payment there |
|---|---|---|---|---|
| JSON, a UUID | All | 0.57; 0.63; 0.57 | | |
| JSON, `inv/…` | All | 0.62; 0.59; 0.57 | | |
| JSON, `BIC/TXID` | **62; 71; 79%**, and in series 3, **80; 63; 82%** | 4.3; 5.9; 7.0 in series 3 | 0.66; 0.98; 0.69 | 296; 350; 358 |
| pacs.008 with a UETR | All | **1.72; 1.17; 0.99** | 0.58; 1.42; 0.58 | 210; 323; 284 |
| pacs.008 with none | **83; 76; 71%** | 14.3; 11.0; 10.1 | 1.43; 7.50 with 91% paid; 2.99 | 417; 663; 484 |

Two cores allow 200 µs a payment at 10,000 a second, so the last column is what stands in the way. [The search for other spellings](one-name-for-a-payment.md) takes about 250 µs where it is needed, and a transaction with no UETR takes two blocks. With more cores [all kinds hold](one-name-for-a-payment.md#speed).
Most of what was not paid got 429. Up to 3% of the requests got no answer, which the script first counted as hangs. In series 3 it told the two apart, and each was a closed connection, which is [a known issue](../docs/known-issues.md#refusals-and-slowdowns).
The receiver's balance never grew by less than the confirmed payments, or by more than those and the unanswered ones.

## A closed network

Series 2 ran an open and a closed network of the new build at once, and drew which got which cores.

| | Open | Closed |
|---|---|---|
| `bench capacity` at 28,000 a second, on version 7: a node's µs | 27.4; 30.6; 30.4 | 27.9; 30.5; 30.0 |
| Its p99, ms | 662; 734; 1,160 | 662; 731; **1,500** |
| `bench gateway` at 10,000 a second, on loopback: the gateway's µs | 113; 109; 115 | 116; 110; 114 |
| Callers' p99, ms | 616; 707; 863 | 605; 634; 768 |
| `load`'s | 581; 613; 656 | 579; 601; 668 |

In the third runs the host withheld most. The nodes' cores were nearly full then, and the two p99s differ in opposite directions. Both gateways were then over 100 ms above `load`, the open one by 207.

## A full window of references

Four equal validators of each build took 100,000 payments a second for 605 s: `keyturn load --dated --bulk 256 --accounts 100000`, on a network with `--workers 4 --body-blocks 150`. All 60.5 million settled, at a p99 of 687 ms on 0.4.1 and 650 ms now.
Release 0.4.1 ran version 6, and the new build version 7, **which alone [shares references between snapshots](recent-references.md)**. The files were in memory, and the links were loopback.
Each run restarted three validators and the load. After 8 s it started the fourth with no data, on four cores, and then a new follower on the same four. These runs were not audited.

| | 0.4.1 | Now | Ratio of medians |
|---|---|---|---|
| Three restarted validators vote, s | 12.3; 10.8; 11.9 | 4.7; 3.2; 4.0 | 3.0 |
| The wiped one votes, s | 20.7; 13.1; 20.1 | 11.1; 13.7; 13.2 | **1.5** |
| It received, MB | 2,104; 1,576; 2,090 | 1,366; 1,472; 1,444 | |
| Its processor time, s | 36; 14; 33 | 11; 14; 13 | |
| The follower is within a block of the tip, s | 121; 83; 90 | 11.3; 12.4; 12.3 | 7.3 |
| It received, MB | 3,994; 2,611; 2,726 | 1,441; 1,412; 1,374 | |

**What stands in the way.** The window is 1.2 GB that does not pack, and a node needs all of it before it votes. A link of 1 Gbit/s carries that in 9.6 s, and twice as fast would be 10 s.
Here no link held it back, but the node used only one of its four cores on average. We did not measure what it waited for. [The calculation](returning.md#a-wiped-validator) had given 1.5 too.

## 100 million accounts

`scripts/bench-state.py restart 100000000 --generated 10000000 --keep` made the state on version 7, on eight cores. Three runs of `pay --seconds 20` then each added two million payments, killed the node, and timed its start with a cold page cache. The host may have cached the disk.

| After | Until it votes, s | Snapshot | Own blocks | Checking | Processor, s | Peak, GB |
|---|---|---|---|---|---|---|
| No payments | 17.9 | 10.6 | | 2.2 | 80 | 15.63 |
| 2 million | 10.9 | 9.0 | 1.3 | 0.3 | 61 | 15.91 |
| 4 million, on a starved host | **31.2** | 23.4 | 6.0 | 1.3 | 87 | **16.29** |
| 6 million | 19.9 | 11.7 | 5.8 | 2.1 | 88 | **16.92** |

A start reads 12.4 to 13.2 GB, which is [the limit](large-state.md#the-limit). The accounts alone leave 0.4 GB of the 16, and redoing a few million payments takes more.

## An old chain, and followers

315 million blocks did not fit beside the other rows. `bench aged --blocks 3150000 --epoch-blocks 1000 --committee-changes 3000 --workers 8` has all the handovers of that chain, which are what a new node checks before it follows.

| Seconds | 0.4.1 | Now |
|---|---|---|
| A killed validator votes | 2.0; 1.9; 2.0 | 1.0; 1.0; 0.9 |
| A wiped one votes | 1.6; 1.9; 1.8 | 1.9; 1.6; 1.9 |
| It has checked every header | 50; 40; 57 | 42; 49; 51 |
| The others' p99 meanwhile | 0.57; 0.56; 0.59 | 0.55; **2.21** on a starved host; 0.56 |
| A new node follows | 25.8; 25.1; 25.6 | 12.6; 15.0; 16.3 |

In `bench serving --cores 1 --seconds 8 --accounts 200000 --phases followers`, 10,000 followers lagged the commit by 18, 22 and 17 ms at the p99, against 32, 16 and 15 on 0.4.1.
**The node's peak grew from 405 to 634 MB.** Huge pages may explain that, and we did not try without them.

## A bank's jobs

These are medians in ms from `scripts/bench-bank.py`, with four validators on loopback and six cores for all. Each includes the wait for a block, or for two between banks. The second run was on a starved host.

| | 1 | 100 | 10,000 |
|---|---|---|---|
| `iso20022`: a pacs.008 of so many payments, until its pacs.002 | 222; 225; 239 | 273; 332; 284 | 721; 1,125; 826 |
| A camt.053 of nine times as many entries | 5; 6; 6 | 12; 18; 18 | 1,145; 2,035; 1,488 |
| `inbox`: credit transfers, until the other bank has read them all | 296; 240; 296 | 397; 458; 393 | 1,433; 2,694; 1,795 |
| Until the payer's pacs.002 | 799; 775; 804 | 901; 956; 897 | 2,097; 4,289; 2,571 |

The slowest message of 10,000 took 5.9 s, and every transfer settled. With `orders --orders 0`, a payment by the command line took 323 to 367 ms, one with a cold wallet 322 to 376, and a draft with its offline signature 78 to 109.

## Not measured

A gateway with a dated account, or with 10,000 holds a second; a full window on version 6, or over a link with a limit; the whole old chain; and the return beside a thin line, whose [figure](../docs/performance.md#overloads-and-faults) is of a development build.
