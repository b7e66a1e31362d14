# Paying once, after any delay

**Problem.** The ledger holds a reference for one window, ten minutes by default. A file of payments that crashes
at night and is run again in the morning is far outside it.

**Options,** weighed on paper.

| Option | Against it |
|---|---|
| A local journal of signed transfers | A lost or restored journal looks like a first run, and pays twice. Two machines do not share it |
| References derived from the file's bytes and row | A file that is saved again pays twice, and next month's identical file pays nothing |
| Ask the statement first | It reads the account's history, from a height that the user may raise |

**Choice.** The statement, with a reference that the user must give for each row. The client proves the statement
complete through some height T, skips the rows in it, and signs the rest to expire within one window of T. An earlier
attempt that commits after T holds its reference beyond that expiry, so at most one takes effect. No state is kept,
and two runs at once are safe.

**What failed.** References were first any text, hashed. Feeding the command the same file as other programs save it
showed that `Müller` in another Unicode form gave another reference, with no warning, so it would have been paid
twice. Normalizing would not cover a wrong encoding, so references are now ASCII.

## The wallet's cache

**Problem.** Each payment read the sender's whole statement, at 21 MB for each 40,000 entries. The way out, a later start
height, paid twice when someone gave a date.

| Option, weighed on paper | Against it |
|---|---|
| One file of references, read whole | 580 MB for each payment at 10 million entries |
| A filter of references | A repeat still needs the statement |
| An embedded database | One process at a time, and a damaged page can read as "not there" |
| Sorted runs of checksummed pages, and a manifest | A format of our own, of 300 lines |

**Choice.** The runs. A search bisects each, so it reads a few pages. The manifest holds the account's running hash, which
the next page of the statement must continue. The cache gives exactly what the statement would for the same start height, so
no result depends on whether it is there.

**Measured** on a busy machine, in a build without link-time optimization, from a lattice account on four local validators.
A million rows took 37 s and 750 MB, and added 190 bytes a payment to a node's disk. The next payment read them into a cache
of 57 MB in 10 s. Those after it took 0.5 s and 19 MB.
