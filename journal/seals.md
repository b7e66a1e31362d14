# One seal an epoch

**Problem.** Five years at two blocks a second are 315 million blocks. A hybrid certificate is 341 KB
and takes about 5 ms of a core, so one a block would be up to 107 TB and hundreds of core-hours.

| Option | Five years, 150 validators | Why not |
|---|---|---|
| Every block's own certificate | Up to 107 TB | Nobody would keep or check it. It stays as an opt-in, and as depth `certificates` |
| Only the newest certificate, and hashes back from it | 24 GB of headers | It says nothing of which suite each era used, and the newest committee could invent all the past |
| One certificate an epoch | 33.9 GB, measured | Chosen |

**Choice.** A committee changes only between epochs, and a header commits to all earlier ones. So an
epoch's last certificate covers its blocks under exactly their own suite and keys. A stored header
keeps only the 76 bytes that cannot be derived. Headers commit to earlier ones in two levels, blocks in
an epoch and epochs in the chain, so an epoch can be hashed from two claimed hashes, alone. The audit
first verifies the handovers, which gives it the whole schedule; then it checks epochs in parallel, and
compares each one's two claims with its predecessor's end.

**Measured**, on 32 virtual cores shared with other work (load 80 to 160), at lowered priority:

| 315,000,000 blocks, 43,751 seals | Wall | CPU | Peak memory |
|---|---|---|---|
| Generating | 735 s | 1,379 s | 112 MB |
| Audit, 84% of the files cached | 53 s | 740 s | 78 MB |
| Audit, nothing cached | 87 s | 746 s | 77 MB |

**Wrong guesses.**

- A header was expected to cost under 1 µs, from the library's rate on short inputs. The generator's
  one hashing thread took about 1.9 µs. A header needs the root over its epoch's earlier blocks, about
  five more hashes on average, and each waits for the one before.
- At depth `transfers`, execution was meant to overlap the next blocks' signatures. In one thread pool
  it did not: its own short parallel steps queued behind them. It now has its own threads. The machine
  was too busy to show what that gains.
- The client library counts "pruned" as worth a retry, since another node may have the data. An audit
  asks one node, and so waited out its timeout for every pruned epoch. A test on real nodes found it.

**What a failure names.** A bad seal leaves its whole epoch unproved, so the report gives the epoch's
first height. With a wrong block at the checkpoint it gives height 1: a forger's history may part from
the true one anywhere below. A missing handover makes the next seal fail to verify, so the audit looks
for that first, or it would call good data bad.
