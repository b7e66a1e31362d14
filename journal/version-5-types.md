# Version 5's orders, accounts and log

## The problem

Up to version 4 the chain holds a reference for one window, ten minutes by default. A program that repeats a payment later pays twice. Wallets made up for that with a record of all their orders,
a search before each signature, and drafts that carry the account's history. Version 5 makes execution refuse the repeat. [The specification](../docs/specification/orders.md) has the result, and this entry the choices.

## The log's entry

| Option | Bytes | At 3,000/s | Why not |
|---|---|---|---|
| The sender's id, and a hash of the payment | 93 | 24 GB a day | Large, and one more hash for each payment |
| A 16-byte hash of sender and reference as the key | 61 | 16 GB | A payer can find two of its own references with one key in 2^64 steps. The window compares exact references, so a verdict would depend on how far a node's index had got |
| A 16-byte digest of the payment | 49 | 13 GB | In 2^64 steps a payer gets two payments with one digest, makes the small one and proves the large one |
| **The sender's number, and the transfer's id** | **65** | **17 GB** | |

The sizes are calculated. The id serves as the digest because its first 8 bytes show `last_valid` and the long life, which is all in which two attempts at a payment differ. A client puts those into its own order and
compares ids. Execution has the id already, and a repeat learns the first attempt's id, which a separate digest could not give. The price of the number is an account proof in each log proof.

## How look-ups reach execution

The first idea was an overlay of recent entries above the index, with its own rules for uncommitted blocks. It is not needed. Lasting references stay in the window's table like all others, so only what is older than
a window has to be looked up. An answer states the height through which the index was complete, and is good while the window reaches back to that height. So:

- An index may lag by a window, and a batch is looked up once, as it arrives.
- "No answer" is a state of the batch, and execution asserts that no batch is in it. There is no value that a failed read could turn into "unused".
- A committed block is replayed without look-ups, as it is without signature checks.

A handle to the index inside the state was the other option. It would have made execution fallible and let it read the disk between proposal and vote.

## The floor

The plain rule raises an account's floor when a reference is released. That writes each dated sender a second time, a window after its payment, in a block where it has no entry. Each held reference would also carry its
time, 28 bytes for 20. Instead a payment schedules the rise in its sender's leaf, and the payments of half a window share one rise. Two rises are enough. A release then writes nothing, and the held references and their
snapshots keep their bytes.

The price is that the floor can reach a payment's time after half a window and not a whole one. With the defaults, a busy account's payment must arrive within five minutes of its creation. A `created` may be a quarter of
a window ahead, so the worst wrong clock leaves the right ones two and a half minutes.

`created` is compared with the parent's time. With the block's own, outcomes would depend on the proposer's clock, and a draft could no longer be executed before its proposal. The first block after a halt so drops fresh dated payments,
and the second takes them.

## Smaller choices

- **A change of keys is lasting in a dated account too.** It must ignore the floor. With only the window to guard it, a long `Rekey` could have had two outcomes. The rule is then simple: an order enters the log exactly if it has no `created`.
- **The kind is part of the id.** Otherwise anyone who saw a new account's keys could open it first, with the wrong kind.
- **A `Cancel` is rejected, never settled.** A program that reads only the outcome of a reference then cannot take it for a payment.
- **A plain order keeps its old bytes,** and the new form is refused for it. Two encodings of one payment would have two ids, and the log's test for "the same payment" would need to try both.
- **The block's bound is a rate,** so a change of the block time does not change the growth. **An account's bound is for an epoch.** One for its whole life would lock its money in for good. What passes a bound is dropped,
  because a rejection would itself be an entry.
- **Details are in the statement's entry.** The id commits to them already, but a reader could check that only by rebuilding the order, which an opening's entry does not allow.

## What it costs

A small program ran 60 blocks of 60 bulks of 256 payments among 200,000 accounts, on one thread of a busy machine. The figures are nanoseconds a payment in the fastest block, for each of three runs. Execution includes decoding,
the signatures, encoding the body and applying it, and no look-up.

| Build | Execution | Redo |
|---|---|---|
| Release 0.3, version 4 | 1,722, 1,779, 1,862 | 482, 519, 518 |
| First try, version 4 | 2,373, 2,232, 2,347 | 1,075, 980, 925 |
| First try, version 5 | 2,430, 2,474, 2,274 | 1,080, 1,260, 1,024 |
| No copies of a bulk's members in settlement, version 4 | 1,947, 1,953, 3,022 | 918, 926, 1,545 |
| The same, version 5 | 1,973, 2,010, 1,988 | 944, 956, 929 |

The guess was that the log's tree would be the cost. It only replaces the hashing of the sent record. The loss came from `Details`, which made an order and an entry larger and no longer plain copies, and so it hit version 4 alike.
Settlement built each member's order twice more than it had to. About a tenth is still lost. `Details` takes 32 bytes and could take 16.

**One settlement for redo too.** A redo used to write a body's postings, and had its own copy of the rules for keys, quotas and sent records. Version 5 would have added the floor, the counts and the log to that copy. It now settles
the body by the ordinary rules and compares the outcomes and postings, and leaves out only the hashing of entries and trees. That nearly doubles its time, to half of an execution's. The rule for a busy node's snapshots, in
`executor/snapshots.rs`, still assumes a third.

## How it is checked

A model that forgets nothing predicts every block of random traffic, through snapshots, increments and redos. The simulator's judge keeps its own log, holds each floor between the promised bounds, and must find a
reason for every dropped member of a bulk, so a ledger that drops too much fails too. Fourteen planted bugs were built into one binary behind a switch. The seeds caught thirteen by seed 20, and a floor that falls at seed 105.

The first try set the tight limits at the end of a run's agenda, where clients hardly pay any more: 200 seeds met them 12 times. Set right after the raise, 1,000 seeds met them 430 times.

## What comes next, and where it goes

| Feature | Addition |
|---|---|
| Assets, suspension, holds and atomic bulks | Fields of `Profile`, actions from 6, and hashes beside `LogSummary`. See [clearing-ledger](clearing-ledger.md) |
| Closing and freezing by scheme | Governance's state. No order or leaf changes. See [retiring-a-scheme](retiring-a-scheme.md) |
| Longer signatures | `Transfer::max_bytes(version)` |
