# Cheaper payments: huge pages, interleaved hashes and a shorter serial part

**Problem.** A node took 0.93, 1.04 and 0.97 of release 0.4.1's processor time for a lattice payment, an Ed25519 one and one in a bulk of 16. The aims are 0.85, 0.75 and 0.6.
It wrote 2.4 to 3.0 bytes for a byte of body, and the aim is 2.1. On 150 machines the deciding vote waited for execution. **The three ratios are still missed, and so are the bytes, except for lattice payments.**

All figures are from a Xeon with AVX-512 IFMA and no hardware counters, at a load of 100 to 270 on 32 cores. One binary took 2.85 and 3.44 µs in two runs there, and runs in turn told nothing.
So each pair below ran **at once on the same cores**, and counts processor time.

## Against release 0.4.1

Each cell is `bench capacity --validators 4 --cores 1 --phases hold --seconds 12 --max-block-bytes 67108864`, with both builds as shipped. The new one is fbf9ce82 with `MIMALLOC_ALLOW_THP=2`, which a node now sets by itself.
The times are the processes' own over the last ten seconds, in µs for each payment offered. The audits were cut off to save time.

| | 0.4.1 | Now | Ratios | Aim |
|---|---|---|---|---|
| 3,200 a second, `--suite lattice --accounts 20000` | 109.5; 121.4; 83.0 | 100.6; 114.0; 86.3 | 0.92; 0.94; **1.04** | 0.85 |
| 26,000, `--dated --accounts 100000` | 13.73; 14.93; 11.83 | 12.80; 14.19; 11.06 | 0.93; 0.95; 0.93 | 0.75 |
| 90,000, the same with `--bulk 16` | 4.28; 4.51; 4.24 | 3.59; 3.84; 3.72 | 0.84; 0.85; 0.88 | 0.6 |

Two networks shared each core, so the rates are lower than in [the last comparison](draft-to-vote.md#against-release-041), and what a block costs whatever it holds weighs more. In two pairs of bulks and the last two of lattice payments, both builds answered less than was offered.
In the pair with 1.04, release 0.4.1 answered 93% and the new build 98%. The build from before these changes was not paired with 0.4.1 on this machine.

## The roofline

These are µs a payment, roughly sorted from `perf`, of f36c8013 alone on its cores, at 6,000, 40,000 and 130,000 a second.

| | Lattice | Ed25519 | Bulks of 16 |
|---|---|---|---|
| Inside the signature library | 55 | 5.1 | 0.4 |
| SHA-256, which the formats fix | 5.1 | 1.0 | 0.6 |
| **The limit with these libraries and formats** | **60** | **6.1** | **1.0** |
| The ledger's look-ups, lists and encodings | 5 | 2.6 | 1.0 |
| Links, HTTP and admission | 10 | 1.3 | 0.4 |
| Writing, indexes and snapshots | 3 | 0.6 | 0.4 |
| All | 78 | 10.5 | 2.9 |

So the aim for Ed25519 would take away over half of all that is no signature and no hash, and that for bulks nearly half. Beside copying, no function there has over 3% of a node, and most of them wait for memory.

## What each change gains by itself

The ledger's figures are ns a payment, for blocks of 100,000 in bulks of 256 among 100,000 dated accounts, with the steps of `bench ledger`.

| Change | Gain | Cost |
|---|---|---|
| **A node has transparent huge pages** | All steps: 1,707, 1,811 and 1,752 became 1,629, 1,725 and 1,642. Listing took a fifth less. A node's page faults fell from 0.47 a lattice payment to under 0.01 | 13 MB in an idle node. A loaded one had 10 to 80 MB more than 0.4.1, for all causes |
| **An ordinary payment is decided without its order,** entries are sorted by number, and the longest chains go first | From the gate to the header on four threads: 224, 230 and 221 became 198, 200 and 201 | On one thread it gains nothing, and took up to 8% more in three pairs |
| Plain payments are encoded, decoded and listed in place | Receiving: 106 became 90. Listing: 83 became 62. As a batch is verified: 350 became 327 | Two copies of an order's encoder in the program, from one source |
| The index sorts by counting | The sort alone: 21 ns a key became 9.5. The upkeep's thread, with the row above, took 0.70 µs of an Ed25519 payment where 0.4.1's took 0.93 | A second list of one block's keys |
| **Without AVX-512, four hashes are interleaved** by `tape-sha256` | The library alone: 91 ns against 124 for 81 bytes, and 131 against 171 for 175. **In the ledger it gained nothing on this Xeon** | A young library, in the accelerator alone |
| A block's envelopes and holds are hashed on all cores, beside its accounts | Not timed. On 150 machines with credit transfers, the executor's own thread had hashed for about 5 ms a block, of 35 from the batches to the header | |
| The background reading takes large bodies around the system's cache | Not timed. On 150 machines with lattice payments it had taken 2 to 4% of a lone core, and up to a fifth of a core at 18,000 a second, mostly in the kernel | |

The interleaved hashes are for the EPYCs of the 150 machines, of which many lack AVX-512. There `sha2` was the largest function of the executor, its workers and, with credit transfers, the verifier.
The library's makers give 2.1 times for long messages on those, and 1.4 for a tree's nodes. We had no such processor to try then. On one, [the ledger gained too little, and the library is gone](measuring-0.5.md#the-library-of-interleaved-hashes).

## The bytes

| Bytes to disk for a byte of body | Lattice | Ed25519 | Bulks of 16 |
|---|---|---|---|
| The body | 1 | 1 | 1 |
| The batches | 1.0 | 0.7 | 0.5 |
| The index and the guides | Under 0.01 | About 0.2 | 0.2 |
| Snapshots and increments | 0 | 0.5 to 1.2 | 0.6 to 0.9 |
| All, in runs of 12 s | 2.0 | 2.4 to 3.1 | 2.3 to 2.6 |

Only the batches are a second copy, and a vote rests on them. The rest is snapshots: a full one is due after a payment for each 100 bytes of state, which is 100 bytes a payment until the state has 300 MB.
Beyond that, and once [references are shared](recent-references.md), the sum should fall to about 2.15 in bulks with a million accounts. That is calculated: the last 13 s of a run of 40 s, among 100,000 accounts, still had 2.37.
On 150 machines it was 2.1 to 2.2 for lattice payments and credit transfers, and 3.6 for the main job, whose bodies are small.
Fewer snapshots would meet the aim, and were not taken: a returning wave loads one in place of the bodies that it has missed, and the time of a return matters more than a seventh of the writes.

## What failed, and wrong guesses

- **Huge pages for every command failed a test:** a flooded signer grew to 167 MB. The allocator asks for them only before `main`, so each process forbids them at once and a node takes that back.
  A process inherits the ban, so the first trial of a new node under an old benchmark had none.
- **The new library first took 168 ns for any short message.** It compares each message's prefix, and the C library's `memcmp` is slow on an empty slice that points at no memory. An empty slice of real bytes mended that.
  With AVX-512 it is then still a seventh slower than Commonware's, which stays.
- Sorting only the entries' numbers gained little until an entry's line held its gist. Each had missed the cache five times.
- We expected the local changes to take a sixth off a node in bulks. On one thread, without the huge pages, the ledger gained 5% at best.

## What is left

- **Keccak four at a time is 28% of a lattice payment,** and AWS-LC has it only for AVX2. RustCrypto's has AVX-512, but only a linker's trick could put it under the other library. rscrypto's releases with ML-DSA all need Rust 1.100.
- An Ed25519 signature costs 9.6 µs at admission and 4.9 in a batch, since a check there has about 300. Checks of a thousand would save about 3% of a node that admits a quarter of all payments, by calculation. Refusals would wait twice as long.
- On four cores, deciding is still on one thread. The body's tree could be hashed meanwhile on a guess that all settle, for about 2 ms of 20.
