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

## Not traced

- With 32 validators and blocks of 250 ms, a block commits 174 to 178 ms after it is due, the chain makes 3.8 to 3.9 a second, and the machine is a fifth used. So cores are not the limit. Most of the miss comes after the first activation.
  Release 0.3 did not run beside it, so whether this release is slower there is open.
- After a halt, 16 real validators take 11 to 12 s, as [the simulator's backlog](failover.md#new-transfers-after-a-halt) took 10. No profile says whether the client's window or the nodes set that pace.
- With 14,000 payers, the other clients' p99 rose by only 27 ms, and the payers' by 124 to 280. So the delay is in their node or in the benchmark's clients, and not in the chain.
- **Holds with their acceptances missed 1.7 s in two of three runs,** with medians of 1.25 and 1.28 s against the third's 1.10. Earlier misses were blamed on a host that withheld processor time, but this one withheld next to none.
  Its other 16 cores were writing a genesis. The suspect is that a gateway signs each hold singly, which gives validators of one core 3,000 lattice signatures a second. No run has measured those cores.
- Three earlier runs of the gateway at 10,000 a second, mostly with quick builds, were 46 to 107 ms behind `load`. The release build's three were at most 30 behind.
