# Paying once, after any delay

The record that this entry describes [has since been deleted](paying-without-state.md#deleting-the-record), with its tests.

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
the next page of the statement must continue. The cache gives all that the statement would for the same start height.

**Measured** on a busy machine, in a build without link-time optimization, from a lattice account on four local validators.
A million rows took 37 s and 750 MB, and added 190 bytes a payment to a node's disk. The next payment read them into a cache
of 57 MB in 10 s. Those after it took 0.5 s and 19 MB.

## The wallet's record of signatures

**Problem.** On pruning nodes a retry failed with `pruned`, and the error advised a later `--since`. That paid twice, from the wallet
that had paid. The wrong guess was that the start height could be left to the user: the one case that needs a later start is the
case in which it is unsafe.

| Option, weighed on paper | Against it |
|---|---|
| Use the cache whatever the start height | It lacks the wallet's last payment, and any whose receipt never came. It is done as well, for wallets of 0.2 |
| Drop `--since` | A wallet on pruning nodes could make no new payment |
| An appended log of references | Each payment reads it whole, and a damaged end passes for a torn write |
| **Sorted runs of references with the height of signing, written before sending** | Two more syncs for a payment or a file |

The record only ever moves a search earlier, and the statement still decides. So a lost record is no worse than none, which was the
objection to a journal above. It has no manifest, since an older manifest would hide runs.

## One certificate a payment

**Problem.** A payment fetched the tip's certificate, to prove its keys and that its reference was unused, and then its receipt's.
With 150 hybrid validators each takes 341 KB, and all the rest under 30 KB.

| Option | Result |
|---|---|
| Sign on the node's word for the tip, and verify later | Unsafe. A node that hides an earlier payment has it made twice, and no later check takes a signature back |
| Verify only a third of the tip's signatures | Half a certificate, and a second meaning of "committed" |
| Move the anchor up to the newest verified block after each command | Every read would rewrite a file of 300 KB, and any restored test network would conflict with it |
| **Sign at the block of the wallet's last payment** | Taken |

The rule for signing never asked for a recent height, only for a verified one up to which the reference is unused. An earlier attempt
after that height still holds the reference when this one expires. The wallet keeps that block's header, and takes it back only if the
committee that is trusted now certified it.

Two things are then taken on a node's word: that the account has sent nothing since, and that the block is under half a window old. A
lie costs one refused attempt. The file is removed when it is read, so the run after a failure proves everything again.

After a longer pause, two certificates are the least that is safe: absence must be proved within a window before the payment,
and the receipt after it. It takes three if a block commits between the reads of the account and of the statement.

**What went wrong.** The first test for "this page of the statement reaches the tip" was that it ended in a proof of state. A page
whose last entry is in the newest block ends in that block instead, so a quick second payment took the slow way.

A client that paid once also opened two streams of commits 1.5 s after its start. During a long first reading they brought 11 Mbit/s of
certificates that nobody needed. They now open 1.5 s after the first submission.

Statements came as JSON, with each entry both readable and in hex: 525 bytes an entry. In binary they take 110.
