# The Python client keeps no record

Release 0.3's Python client shared three stores with the command line: `sent/`, `signed/` and `last-payment`. It also kept an SQLite file of its own in use, and could guess lost orders by brute force.
Those took nine modules and 1,506 lines, and pruning could still stop a wallet. Protocol version 5 refuses a repeat itself, so all nine are gone. The package's source lost about 2,500 lines and gained 1,650,
which include memos, dated accounts and cancellations.

## What is left to search

One function reads an account's orders from a mark up to its proved sent record. It serves four callers, which differ only in the mark:

| Caller | Mark |
|---|---|
| Each call that pays before version 5 | The account's opening, and then the call's last search |
| The one-time list after the raise | The account's opening |
| Either of those, if nodes have pruned | Where an old record ends |
| A random reference | The state after which it was drawn |

Nodes come before old records, though a record is quicker. A record is sorted by reference, so its hash cannot be computed again, and it rests on its checksums. What nodes give is proved whole.

One `pay` from an account with 50,000 orders, sent in bulks, took these times. One validator of a debug build made a block every 100 ms on a busy machine, and each row is four calls in a row.

| Client and version | Seconds |
|---|---|
| Release 0.3 with its record, version 4 | 0.20 to 0.22 |
| With no record, version 4 | 1.16 to 1.36 |
| Version 5 | 1.36 to make the list, and then 0.11 to 0.12 |

A random reference needs no list. Demanding one would lock an account for good once its history is lost, and no earlier order can have that reference.

## The list's file

A history proves itself against the frozen hash, but each process would have to hash all of it. The list reuses the sorted pages that the migration must read anyway.
Its name and each page's checksum hold the frozen hash, so it needs no manifest, no lock and no network id, and a holder's wallet can keep the lists of several accounts.

## A signer with no network

It must know that the chain is on version 5, and what the account sent before. All orders of a new draft are long, so they count under no earlier version, whatever the drafter says.
The frozen record does need a proof, which the draft carries. The online check refuses such a draft before the activation, since it would wake after a search that was out of date by then.

## Send first, ask later

The chain answers a repeat, so a payment is simply signed and sent. That fails in cases which a search used to hide:

- A list that was paid is no longer covered by the balance.
- The account has since been frozen, or has other keys.
- Every node says `expired` of an order that has settled. An old test of that looped until its timeout.

In each case the client now asks every node for each reference's entry, but only after the plain way has failed. It costs a request for each row and node. A draft always pays that, since it leaves out
what is settled. A route that takes many references would cure it. Reading the statement instead was rejected, since its cost grows with the account's age and it fails on pruning nodes.

## Dated accounts

A rival with the same reference and another `created` is no final conflict: the signed order can take effect once that rival is released. The client raises a `NodeError` there, and not `Conflict`.

`wallet.keys` refuses a dated wallet. With it, `client.open(bank, wallet.keys, …)` would have funded a lasting account that the wallet does not name.

The search under the floor starts where a block could first have held that `created`. That depends on the block interval of the time, so it assumes the longest one unless the present committee was in force.

## The fault check

A run of version 5 starts at version 4, so that the recorder's accounts have frozen records and open drafts at the raise. Adding the raise to the existing run was rejected: late repeats need a short window,
and that would have changed the old run's workload. The judge does not copy the floor's formula. It holds each proved floor between the two bounds that are promised.

Two whole runs of version 5, with 4 and 7 validators, pruning and 2,000 further payments a second, found no lost, doubled or falsely answered payment. They left these findings:

| Finding | State |
|---|---|
| Moving all validators into new signers at once holds all back | That is as designed, so the episode now moves a few at a time under version 5 |
| A node that has just moved into a new signer shows `record_lost` until its claim applies, which breaks rule 26 in both runs. Under version 4 it does not | Open. Either the node's own record should still vouch, or the rule must excuse that move |
| A wiped node with an archive fetched all certificates from peers, and went over 220 epochs that its archive had. It showed `archived` as 0 for 76 s, and the limit is 60 s | Open. Seen with seed 2 and four validators, in a debug build on a very busy machine |

The first test of the migration paid on a stored network of version 4 before it raised the version. That network took no payment until its blocks' time had made up the days since it was recorded. The test now raises first.
