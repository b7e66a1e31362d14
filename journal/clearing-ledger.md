# Assets, holds and atomic bulks

**Decision.** Version 5 has assets with issuers, suspension, holds, and bulks that settle whole or not at all. One function settles a block for execution and for a redo.
Every movement of money is a listed transfer, even an expiry. [The specification](../docs/specification/ledger.md) has the rules, and [the guide](../docs/clearing.md) their use.

## The end of a hold is a transfer that repeats its pledge

Statements, the history's index and receipts are all made from a block's body alone. So a body must say whose money an end moves, and how much.

| Option | Cost |
|---|---|
| `Accept(id)`, 32 bytes | Every reader of a body needs the state, or a block up to 85 hours old |
| List the hold's order again, with a second outcome | One id has two receipts, and one reference two outcomes |
| A second list in the body | A second kind of receipt and of proof, in both verifiers |
| **`Accept(sender, reference, receiver, amount)`, 88 bytes** | An accept is 48 bytes longer than a payment |

The last also shows a signer what it accepts, and lets terms be written before their holds exist. An expiry is listed as an order of the all-zero sender, whose id follows from the hold. So it has an ordinary receipt.

## A pledge has its hold's details

A model's trial as a user found three wrong answers with one cause: a dated sender could make the same pledge again after a window. An unused end of the first hold then ended the second, terms whose payers were all dated
settled twice, and clients took one hold's end for another's. Four guards in the clients hid most of that, and the chain still allowed it.

| Option | Cost |
|---|---|
| An end names the hold's id | Terms cannot, since that id covers their digest. They would need a second rule |
| Every hold is lasting | Instant payments would grow the log, which dated accounts exist to avoid |
| **The pledge repeats the hold's `created` and memo** | 2 to 150 bytes an end |

A sender, a reference and a `created` already get one outcome at most, so the last needs no new rule, and the guards are gone. It also brings the payer's memo to the settled line.
The holds of a file of terms have no `created`, so their parties need not agree on a time.

A repeated hold still has the outcome `Held` on the chain, since an outcome is final. The command line and the gateway report the hold's end in its place, and Python raises if the money has come back.

## A hold's life

A hold names a count of blocks and no height. With a height, an attempt a minute later would be another payment under the same reference.

## Open holds

They lie in pages of 64 slots under one tree, and a new hold takes the first empty slot. A block so rehashes only the pages that it writes, and an open hold has a proof with no history.
A hold that has ended leaves nothing in the state. To tell its end takes the blocks of its life.

There are at most 2^20. An account with `n` of the `N` open holds gets another only while `8n + N < 2^20`. One account so gets 116,509 at most. Accounts are cheap, so one with many can still crowd others out, for 85 hours at a time.
The remedy is suspension.

A block ends at most 4,096 by expiry, and at most half as many as it may have outcomes. The first try had only the 4,096. With small blocks, such a body could pass the three times `max_block_bytes` that a node will fetch.

## An atomic bulk is judged ahead

The plan was to try the bulk on the tallies, and take it back. That needs an undo for balances, holds, the log and the floor. A bulk has one sender, and only payments and accepts. So its outcome follows from one pass
that writes nothing: each leg's own reason, then the sum. Settlement needs no undo. What its accepts bring in counts toward what it pays, so a house with no money can settle a netting cycle.

A body lists the members singly and bare, so a redo takes `BulkFailed`, `BulkUnfunded` and `WrongTerms` from it, as it takes signatures on trust. An audit at full depth checks them.

## Assets

- **An account has one asset, and its id covers the code.** Otherwise anyone who saw the keys could open it first in the wrong asset. So a new asset's issuer must be made with `account new --asset`.
- **A code and its decimals never change.** Ids cover the first, and old statements would be misread after a change of the second.
- **A suspension holds from the next block,** as a change of keys does. Which orders a block drops then still follows from its parent's state.
- **`held` is in the account's leaf,** so one proof gives all of an account's money. An account's record grew from 184 to 200 bytes, and its page from 6 to 7 KiB, which is 17% more memory.
- **Quotas belong to the accounts of genesis,** which hold the first asset. Other assets open accounts only from the common room.

## One settlement

`settle` reads a view of the parent's state and returns outcomes and writes. Execution and redo both call it, and a redo only defers the hashing. Version 4's own rules are frozen in `settle/early.rs`.
Versions 1 to 3 differ from it by a few checks of a `Rule`, which stay where they were.

These are nanoseconds a payment for execution and for redo, on one thread of a busy machine, from one run each. Compare only within a row.

| Stage | Bulk | Release 0.3 | Version 5 before | After |
|---|---|---|---|---|
| One settlement | 1 | 2,652 and 967 | 2,825 and 1,033 | 2,740 and 916 |
| | 16 | 1,544 and 778 | 1,636 and 1,164 | 1,614 and 1,027 |
| | 256 | 1,385 and 627 | 1,496 and 827 | 1,389 and 729 |
| All of this file | 1 | 2,576 and 1,231 | 2,788 and 1,530 | 2,766 and 1,356 |
| | 16 | 1,995 and 837 | 2,170 and 1,471 | 2,205 and 1,274 |
| | 256 | 1,412 and 664 | 1,534 and 1,173 | 1,448 and 1,034 |

So the new rules cost plain payments nothing that shows. The hope was also to win back the tenth that version 5 had lost, and that mostly failed: execution is still 3 to 11% slower than in 0.3, and a redo of bulks by half.
`Details` still takes 32 bytes.

`keyturn-lab bench ledger --processor-time --accounts 200000 --blocks 30` agrees. These are thousands of payments a second, as the median and the range of seven runs in turns, on a busy machine.
The ranges are wider than the 5% that the new rules may cost, so [a quiet machine measured it again](measuring-0.4.md#the-clearing-ledger).

| `--bulk` | Before, at a5487e71 | After, at 83177d30 |
|---|---|---|
| 1 | 129 (122 to 164) | 133 (125 to 153) |
| 16 | 340 (326 to 395) | 340 (324 to 362) |
| 256 | 403 (396 to 458) | 397 (380 to 486) |

## How it is checked

- A seeded property sends random orders of every kind, and checks that no money is made or stranded, that no hold ends twice, and that no terms settle in part.
- Every fourth seed of the simulator has a clearing house among its clients. The judge keeps its own supplies, suspensions and holds.
  It caught eight of nine planted bugs at first. No bulk had ever needed the money of its own holds, so the house now also settles such a cycle.
- The audit adds up each asset's balances and holds, and compares them with its supply.
- `golden/chains/written-5` pins the bytes.

## Left open

- Only payments share a plain bulk's signature, so a gateway signs each hold and each accept singly.
- The forecast of `pay` does not foresee a receiver that is suspended, or of another asset. Such a row is rejected.
- If all nodes have pruned a hold's block and none has an archive, it can still be ended, but its end cannot be read. `hold show`, `terms check`, and a repeated hold or accept then fail with `pruned`.
- The gateway has no routes for issuers, bound holds or terms. Python signs and submits drafts of these orders, but only the command line writes them.
