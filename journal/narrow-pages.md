# Narrow pages, and what bounds execution

**Decision.** A page of 32 plain accounts takes 4 KiB in place of 7. Execution fetches the orders behind its entries ahead of hashing them. Version 5 keeps the hashing and the trees of earlier versions.

## Memory

An account's standing takes 80 bytes, of which a lasting account with no sent record, hold or suspension needs 7.

| Option | Bytes of page an account | Against it |
|---|---|---|
| One layout | 224 | |
| Rare standings behind a pointer | 128, or about 256 | A cache miss and an allocation for every write of a dated account |
| **Two layouts of a page** | 128, or 224 | One rare standing widens 32 accounts until the next start |

Between one and four million Ed25519 accounts, `bench ledger` grew by 267 bytes an account before and by 185 after, less the 32 of its own list of ids. That is one run each.
The tree has 32 of those bytes, and the index 12 to 18. So 100 million accounts, a tenth of them lattice, would take about 19.5 GB by calculation, and **16 GB is missed**.
Leaving two more levels of the tree out would save 2.4 GB, but each quiet account that a block touches would then hash eight leaves in place of two.
Dated accounts, and accounts that sent under version 4, gain nothing.

## Execution is bound by SHA-256

These are milliseconds for a block of 100,000 lasting payments in bulks of 16, over a million accounts chosen by Zipf, on a quiet AMD EPYC. Each is the median of three runs' last blocks, before the changes below.

| Step | One thread | Four | Blocks of SHA-256 a payment, estimated |
|---|---|---|---|
| Fetch the accounts | 11 | 5 | |
| Decide the outcomes | 5 | 5 | |
| Hash the entries | 50 | 19 | 6 |
| The accounts' tree | 47 | 32 for these four | 7 |
| The log and the references | 25 | | 4 |
| The body and its tree of transfers | 33 | | 4 |
| The tree of postings | 9 | | 2 |
| **All** | **187** | **66** | 23 |

The log does little but hash, so a block of SHA-256 costs that machine nearly 60 ns, and hashing is about 70% of execution. The floor of 0.33 µs a payment assumes 17 ns, which takes AVX-512. That machine most likely lacked it.
A node of RFC 9162 hashes 65 bytes, and so takes two blocks. One block would save a quarter of the hashing, but needs a hash that is no standard, and the conversion of every stored tree.

| Change | Result | Kept |
|---|---|---|
| Fetch the orders behind 256 entries in a loop of their own | On a busy machine with AVX-512, in µs of processor time a payment: 1.47 and 1.54 became 1.23 and 1.34 in bulks of 16, and 1.92 and 2.10 became 1.57 and 1.58 singly. Nothing showed in bulks of 256. Like runs there differed by up to 40% | Yes |
| The same ahead of deciding outcomes, or of copying accounts | Nothing beyond the noise | No |
| All three, on the quiet machine | One thread: 1.85 to 1.99 became 1.81 to 2.17. Four: 0.60 to 0.66 became 0.58 to 0.61 | |
| Huge pages as well, there | One thread: 1.78 to 1.85, for 5% more memory | No |

**The wrong guess** was that cache misses were most of the cost. The profile that said so came from a machine whose cache a dozen builds shared.

**What is left.** One thread hashes the log's inner nodes, which will bind lasting traffic beyond four cores. A replay gates each member of a bulk by itself. The accelerator's library interleaves two hashes
only for messages of 64 or 72 bytes, so it gains nothing without AVX-512.
