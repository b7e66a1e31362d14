# What a payment costs a validator

**Problem.** In release 0.3 a payment cost two to four times its floor. On one core of a Xeon with AVX-512, a lattice transfer took 96 µs against 44, an Ed25519
transfer 12 against 3.9, and a payment in a bulk of 16 took 3.6 against 0.8. The prepare vote also waited 20 to 40 ms for a block's batches to reach the signing record.
The aim was 1.4 times 0.3's rate for lattice transfers on four validators of two cores, and 1.5 times for the other two on four cores. **All three are missed.**

## The roofline

These are single climbs of `keyturn-lab bench capacity --validators 4 --max-block-bytes 67108864` with 0.3's nodes, on a quiet AMD EPYC with no AVX-512.

| Release 0.3 | Held; failed | Cores in use at the failure | µs a payment | Of that, verifying | With no idle core |
|---|---|---|---|---|---|
| Lattice, two cores | 18,400; 21,160 | 82% | 78 | About 62 | 25,600 |
| Ed25519, four cores | 120,000 failed, with 100,600 answered | 73% | 29 | About 22 | 138,000 |
| Bulks of 16, four cores | 330,000; 379,500 | 55% | 5.9 | 1.7 | 524,288, a block's limit |

So on that processor, lattice transfers reach 1.4 times only if no core ever idles, and Ed25519 ones do not reach 1.5 times even then. For bulks, 1.5 times is within 6% of what blocks can hold.

## Old against new

One audited climb each, in turn, on that machine, with release builds. **The new build held no higher rate.** It ran protocol version 5 for lattice transfers, and version 4 for the others.
`load` still took its lock for each receipt, which may have limited the bulks of both: blocks were stored 220 ms after they were due, which explains a p99 of only about 800 ms.

| Offered a second | 0.3: answered; p99 | New: answered; p99 |
|---|---|---|
| Lattice, 16,000 | 16,007; 761 ms | 16,016; 720 ms |
| Lattice, 18,400 | 18,336; 803 ms | 18,331; **1,244 ms** |
| Lattice, 21,160 | 18,230; 3,995 ms | **17,335**; over 1% gave up |
| Ed25519, 120,000 | 100,631; 2,814 ms | **77,732**; over 1% gave up |
| Bulks, 330,000 | 328,433; 1,225 ms | 321,789; 1,239 ms |
| Bulks, 379,500 | 372,030; 1,917 ms | 370,255; 1,832 ms |

At 18,400 lattice transfers, the prepare vote followed the execution by 1 ms against 20, and the proposal followed the draft by 21 ms against 34. But the draft was 97 ms later, and the node used a tenth more processor time.
In the two climbs that were worse, the host withheld cores for over 2 s in all, against 0.3 s at most for 0.3. So one run cannot tell noise from a loss. The second pool is the first suspect, and for lattice transfers also the log of references.

## Verifying ML-DSA-65

No quicker verifier can be had. These are the best of many short rounds, on an EPYC with AVX-512.

| Option | µs | Verdict |
|---|---|---|
| aws-lc-rs 1.20, the newest release | 42.8 | In use. Keccak takes 59%: 36 four at a time with AVX2, for the matrix, and 23 one at a time |
| The same, compiled with `-funroll-loops` | 39.1, against 41.7 in that sitting | In use since. Building for `x86-64-v3` gives 38.5, and runs on fewer machines |
| The same with a parsed key | 42.6 | It keeps neither the matrix nor the key's hash |
| The same with the key's hash kept, as "external mu" | About 6 less, calculated | Only the C interface has it, which would take unsafe code |
| RustCrypto's ml-dsa 0.1 with an expanded key, built for that very processor | 46.1 | Slower even so |
| libcrux-ml-dsa 0.0.13 | 64 | Slower |
| mldsa-native 0.1.0; mldsa-native-rs 0.0.1-alpha.6 | Not timed | Portable C alone; no Keccak for AVX-512 |
| rscrypto 0.12, which has prepared keys and vector code | Not timed | It needs Rust 1.100. It is the first to try again |

## What each change gains by itself

| Change | Gain | Cost |
|---|---|---|
| Clones share a signature's bytes | A lattice transfer executes in 1.75 to 1.93 µs, against 2.85 to 3.06. Pre-verifying takes 64.6 to 66.8, against 68.1 to 68.6 | Rust programs build `Signatures` with `.into()` |
| A batch is hashed without being encoded first | Receiving takes 4.0 to 4.3 µs against 4.2 to 4.6, which is within the noise | |
| Batches go to the signing record as they arrive | The prepare vote leaves 7 to 9 ms sooner, and the p99 is 838 to 848 ms against 847 to 861 | More syncs. A batch that misses its block is written again. A skip vote may queue behind a write |
| The record's large frames bypass the system's cache, and staged frames are synced twice and not every 2 MiB | The record's thread took 2.1 µs a lattice transfer against 3.2 on a busy machine. The quiet one showed no gain | A large frame takes three syncs, and not one |
| Transfers are verified in a pool of their own, so no step of an execution queues behind them | Not measured apart | As many threads again |
| `load` records receipts a task at a time | Not measured apart | |

The first two rows are three runs each of `bench ledger --suite lattice --accounts 2000 --transfers 3000 --threads 1`, in test builds on a busy machine. The third is simulated:
three seeds of `predict lattice-accounts --validators 16 --rate 3000 --seconds 10 --steal 1`, whose blocks have 5 MB.

## Options that were not taken

| Option | Why not |
|---|---|
| Signatures as slices of the message that brought them | One small batch would keep a peer's whole message alive, beyond its lane's allowance. It would spare one copy |
| Writing signatures only once | A block names batches by hash, dropped transfers included, so a body cannot stand in for them. It also exists only after the execution. Bodies would have to point into a file of batches, which changes sync, pruning and archives, for about 1.5 µs of 78 |
| Hashing signatures only once | A batch's hash would have to cover the witnesses' leaves, which takes a second form of batch. It would spare about 2.5 µs |
| Evenly spaced ticks while blocks cost much, in commit a9911cc2 | With four simulated validators of one core near their limit, the p99 was shorter in three runs and longer in four |
| No second copy of a large batch for a leader that has had it | It shortened the p99 a little by itself, and with even ticks it went either way |
| Twice the outcomes in a block | It doubles the bound on held references |

## Wrong guesses, and what is left

- Copies were expected to be worth a tenth of a node. They were worth 4 µs of 78.
- Builds without link-time optimisation verify Ed25519 three times as slowly, so the first profiles misled.
- `load` signs fast enough: at 379,500 payments a second it sent at most 41 ms late. But every receipt took one lock that all its threads share.
- The consensus thread still decrypts, decodes and hashes every batch, at 9 µs a lattice transfer.
- **Nodes fail with a fifth to a half of their cores idle, and the cause is not proved.** A leader stops verifying after `MAX_BUILD_PATIENCE`, and leaves out the longest batches. Their lanes send
  them again, and pass more to peers, which verify that on the executor's thread. In the step that failed, the consensus thread's time rose from 17% of a core to 29, and the executor's from under 3 to 13.
- With 150 validators and the default block of 32 MiB, a batch holds about 32 lattice transfers. By calculation, lanes then carry 13,400 a second while 30% of them are down. A network that needs 12,000 should take 64 MiB.

## Three runs of each build past saturation

A quiet AMD EPYC ran release 0.3 and this work in turn, with four validators, blocks of 64 MiB and 9 s of load. The figures are payments answered a second. The new build's runs with bulks were cut off before their audits.

| Offered | Release 0.3 | This work |
|---|---|---|
| 21,000 lattice, two cores | 15,329; 16,436; 18,196 | 18,991; 17,352; 17,747, under version 5 |
| 108,000 Ed25519, four cores | 95,442; 94,239; 95,612 | 91,231; 88,625; 86,908 |
| 420,000 in bulks of 16, four cores | 348,490; 414,473; 291,227 | 380,288; 335,719; 272,418 |

**Singly signed Ed25519 payments have lost 7%.** The other two differences lie within the ranges. The verifiers' own pool and the slower execution are the suspects, and [idle-cores](idle-cores.md) follows them up.

## A second pass, with the formats frozen

These are shares of four nodes' `perf` samples at a steady rate, on a busy EPYC with AVX-512 IFMA and with their files in memory.

| Percent of a node | 14,000 lattice a second | 80,000 Ed25519 | 300,000 in bulks of 16 |
|---|---|---|---|
| Inside the signature library | 67 | 37 | 10 |
| The consensus thread | 10 | 6 | 7 |
| The executor and its workers, less signatures | 5 | 26 | 47 |
| Writing the body; the signing record | 3; 2 | 2; 1 | 3; 2 |
| HTTP, and matching receipts to requests | 4 | 7 | 13 |
| Indexes and snapshots | Under 1 | 5 | 11 |

Of a lattice transfer, the batch's hash is 3.1% and the witness's 1.5. **So hashing and writing signatures once would spare at most 5%,** and each takes a new format.

Each pair below ran at once on one core, so that both builds met the same neighbours, three times. The figures are µs of processor time a payment, from `bench ledger --processor-time` unless the row says otherwise.

| Change | Before | After | Cost |
|---|---|---|---|
| GCC unrolls aws-lc's loops: the library alone | 41.6, 41.7, 47.1 | 39.6, 39.1, 43.2 | A build from a git source does not read the flag |
| That, and long keys are borrowed and not cloned: pre-verifying a lattice transfer | 47.7 to 48.8 | 44.3 to 45.1 | |
| No overflow checks in curve25519-dalek: seconds for 60 batches of 1,000 | 0.91, 1.33, 1.31 | 0.86, 1.29, 1.27 | Every other crate keeps them |
| A batch's short fields are gathered before they are hashed: receiving in bulks of 16 | 0.18 | 0.14 | None for lattice transfers, at 3.0 |
| The queues of running hashes hold whole entries: executing 200,000 in bulks on four threads | 1.83 to 1.88 | 1.64 to 1.67 | One thread gains nothing, and small blocks take 2% more |
| A commit searches its body once for rekeys, and the index sorts a bulk's sender once | Under 1% of a node together | Not measured apart | |

- **Longer runs of Ed25519 signatures at admission lost** (the commit "Try longer runs of Ed25519 signatures at admission"). Its verifying fell from 9.1% of a node to 7.5.
  But the next profile showed that even a full check then stayed on one core, which would cap a busy entry node.
- The first profiles showed the executor verifying a sixth of all signatures, and passed transfers got the blame. Most of that was the opening of the benchmark's dated accounts.
- The links' copy of each piece of a long message stays. All copying on the consensus thread is 1.3% of a lattice transfer.
- Bulks have no large cost left: beside SHA-256, no function of a node takes over 7%, and the dearest ones wait for memory.

All of these changes together (8506b3ab) ran in turns with 90304150 on a quiet EPYC without IFMA. Each run was audited. The figures are a node's ms of processor time a block.

| Four validators | Before | After | Gain in the median |
|---|---|---|---|
| 16,000 lattice a second, two cores | 730; 723; 720 | 639; 664; 684 | 8% |
| 40,000 Ed25519, two cores | 305; 291; 297 | 273; 286; 282 | 5% |
| 400,000 in bulks of 16, four cores | 300; 294; 293 | 287; 287; 285 | 2% |

## The rates that hold

Earlier comparisons offered more than a network could hold, and counted the answers. That gave 1.13, 1.2 and 1.25 times release 0.3, and **flattered the bulks**: 0.3 holds more than it answers in an overload.
So b371d3a7 ran in turns with c39229f, with a climb that also descends and bisects (the branch `rate-search`). `perf` sampled the nodes for 4 s of each step.
Each cell has thousands offered a second, in the order tried, and the p99 in seconds. A dash means that over 1% got no receipt.

| | Release 0.3 | This release |
|---|---|---|
| Lattice | 16.5: 0.89; 19.7: -; 18.0: -; 17.2: 0.68 | 19.0: 1.33; 22.6: -; 20.7: 2.31; 19.8: 0.82 |
| | 17.2: 1.502; 16.3: 1.499 | 19.8: 0.95; 21.0: - |
| | 16.3: 3.07; 15.3: 0.76. The host withheld 14 s | 19.8: 3.51; 18.7: 1.09. The host withheld 5 s |
| Ed25519 | 90: 0.72; 107: 0.91; 128: 2.23 | 103: 0.83; 123: 1.18; 147: 2.28 |
| | 107: 0.80; 114: 0.88; 120: 1.49 | 123: 1.36; 131: 1.05; 139: 1.40 |
| | 120: 1.93; 114: 1.06 | Not run, for lack of time |
| Bulks | 330: 0.77; 393: 0.82; 468: 1.63 | 452: 1.31; 538: -. **Not counted:** the driver's time limit cut off its audit |
| | 393: 0.84; 417: 0.92; 442: - | 379: 0.97; 452: 1.75; 414: 2.47 |
| | 417: 0.89; 442: 0.98; 468: - | Not run, for lack of time |

- Twelve seconds can hide a growing queue. The lattice steps that held at 16.3 in release 0.3, and at 18.7 and 19.0 in this one, answered 4 to 5% less than was offered.
- Each search uses one network, so a later step meets more held references. That may be why 414 did worse than 452.
- At 400,000 in bulks, blocks committed 61 to 67 ms after they were due, yet the median wait was 650 to 760 ms, against about 400 for singles. The load also resent 110,000 to 610,000 payments a run.
  So the next place to look is the way into a batch and the way of the receipts, and not the commit.
- Two overloads took 11 and 13 s to end, where earlier runs took 1 to 4. The lattice search shared their disk, and no run was made without it.

## Release 0.5: batches keep their bytes

The aim was 0.85, 0.75 and 0.6 of release 0.4.1's time for a lattice payment, an Ed25519 one, and one in a bulk of 16. **None is shown to be met.** The only build that was timed had no link-time optimisation.
With `lto = "off"` it verified Ed25519 so much more slowly that it could not hold 0.4.1's rates, so it says nothing about those. For lattice payments it took 81 and 84 µs, where 0.4.1 took 79 to 85 for each that it answered.

A batch now holds its encoding, and its long signatures are slices of that. So the option above that was not taken is taken: a relayed batch is copied out of its message once, and a body copies its signatures if they are under half of its batches' bytes.
Passed transfers are verified on the verifier's threads, where there are several cores. Neither change was timed by itself.

This is where 0.4.1's time goes, in µs a payment by `perf`, with four validators of one core on a busy EPYC with IFMA.

| Thread | 7,000 lattice a second | 45,000 Ed25519, dated | 130,000 in bulks of 16, dated |
|---|---|---|---|
| The verifier | 40.9 | 4.2 | 0.44 |
| Admission's checks, of a quarter of the payments | 15.4 | 2.6 | 0.29 |
| The executor | 5.1 | 2.9 | 1.76 |
| Links and the replica | 10.5 | 0.9 | 0.31 |
| HTTP and matching receipts | 7.5 | 1.1 | 0.56 |
| Writing batches and bodies | 5.0 | 0.5 | 0.23 |
| Indexes and snapshots | 0.5 | 0.7 | 0.47 |
| **All** | **85** | **13.0** | **4.1** |

- **Bulks cannot reach 0.6 by fewer copies.** The links and the writes are an eighth of the time in all. SHA-256 in the executor is the largest function, at 9%, and no other has 4%.
- An Ed25519 signature costs 10.5 µs at admission and 5.6 in a batch, probably because admission's runs are shorter. Closing that would save a tenth of a node, which is the largest single gain in sight.
