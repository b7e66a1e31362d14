# Why nodes saturated with idle cores

**Problem.** Four validators failed with 18 to 45% of their cores idle, and singly signed Ed25519 payments seemed to have lost 7% against release 0.3 ([payment-cost](payment-cost.md)).
On 150 machines with 12,000 lattice transfers a second, the median uplink carried 345 Mbit/s and the busiest 750 to 930.

## What a timeline showed

We sorted one saturated node's `perf` samples by thread into steps of 20 ms. The machine was a quiet AMD EPYC without IFMA, which ran `bench capacity --validators 4 --phases hold --seconds 7`.

1. **A barrier after each slice.** One thread ran the slices in turn, and split each by count over the cores. While it was verifying, only 60 to 75% of the cores were busy. The likely reason
   is that a node has verified its own lane at admission, so some parts of a slice are nearly free.
2. **Nothing for later blocks.** While a draft or a proposal waited, the executor gave out only its batches, and one slice of a batch at a time. During a commit it gave out none.
3. **Gaps between ticks.** No batch came for 200 ms after a cut, or for 300 ms if the block was late. So a late block made the next one later.

For bulks the serial chain is another one: execution took about 200 ms of each block, and storing it 50 to 90.

## The design

- A slice is one core's work. Each core has a thread, and slices end in any order. The executor puts them in order within each batch.
- Slices shrink from 32 ms to 3 as the work runs out, so the cores end together. Those that the open block needs go first.
- Up to five slices a core are queued, and the executor fills that queue before a commit. A lone core still gets one slice at a time.
- After a commit, what was verified before passes the gate again on the executor, apart from new work. It waits for no verifier, and no signature is verified twice.
- Blocks are *heavy* if their estimated cost is over a quarter of the interval. Lanes then tick four times, nearly evenly, and put off no tick. Committees with relays [no longer do](one-core.md).
- A relay then has as many places as there are columns, and not twice that. Other neighbours take its column directly. Their old relay goes on for one height, so that no batch falls into the gap.

## What each change gains by itself

These are single runs past saturation, in payments answered a second. They come from two sittings, and two runs of one build differed by up to 15%.

| Build | Ed25519, four cores: offered; answered; cores in use | Lattice, two cores, 22,500 to 23,000 offered |
|---|---|---|
| Release 0.3 | 112,000; 101,270; 74% | 18,303 and 17,672; 83% |
| Before this work | 112,000; 110,146 and 95,331; 75% | 17,661; 83% |
| The same with one pool, as in 0.3 | 112,000; 89,549 and 102,730; 74% | |
| Slices side by side | 140,000; 115,995; 92% | 18,977; 89% |
| The same at a lower priority | 140,000; 106,879; 89% | 19,011; 89% |
| A lower priority, and even ticks | 140,000; 124,923; 93% | 19,279; 93% |

So the second pool did not cause the loss of 7%: the ranges with it and without it overlap, and both hold 0.3's figure.

The next table is simulated, with one seed: `predict power-cut --accounts lattice --suite classical --rate 2500 --mbit-s 210 --seconds 16`. Its 150 links are as full as
links of 1 Gbit/s at 12,000 a second. Those blocks are not heavy, so a temporary switch turned each rule on.

| | p50; p99, ms | Transfers resent |
|---|---|---|
| Neither rule | 900; 1,666 | 1,625 |
| Even ticks | 839; 1,381 | 1,290 |
| Fewer places at a relay | 845; 1,406 | 987 |
| Both | 820; 1,308 | 786 |

**The cost** is messages. With both rules a validator sent 172 messages of batches a block against 97, and its consensus thread took 5% more.

## Three audited runs of each build

The same kind of machine ran release 0.3 and all of this work in turn, on protocol version 4. Four validators of four cores were offered 125,000 Ed25519 payments a second for 7 s.

| | Answered a second | p99, ms | Cores in use |
|---|---|---|---|
| Release 0.3 | 102,811; 102,318; 94,052 | 3,697; 2,355; over 1% gave up | 72 to 76% |
| This work | 122,590; 125,432; 110,845 | 1,210; 1,220; 1,807 | 87 to 89% |

That is 1.2 times 0.3's median, and the aim was 1.5. Each whole run of the new build also took 11 s longer, and we have not found out why.

## The roofline, and what is left

On that processor a node spends 30 µs on an Ed25519 payment, and 22 of them on its signature. A third of those go into the square roots that decompress points. So four cores end at 134,000 a second.
A lattice transfer takes 96 µs, of which 75 are the verifiers' and 13 the consensus thread's, so two cores end at 20,800. **Neither 1.5 nor 1.4 times 0.3 can be reached there without a quicker verifier.**
aws-lc-rs 1.20 is still the newest release.

| Option that was not taken | Why not |
|---|---|
| Verifiers at a lower priority | It was meant to speed up execution beside them, and gained nothing |
| A form of batch whose signatures are hashed once | Either hash is 2 to 4.5% of a node |
| Decrypting and decoding off the consensus thread | That thread uses a quarter of a core at the national rate, and moving the work would save none of it |
| Another allocator | It was not among the 45 dearest functions for Ed25519 singles or bulks |

**Explained later, in [overload](overload.md).** One run offered 580,000 dated payments a second in bulks, before the even ticks. It answered only 103,000, with most cores idle and the executor alone busy for 200 ms at a time.
We wrongly suspected passed transfers, since they are still verified on the executor's thread, and a small block makes every lane pass more.
