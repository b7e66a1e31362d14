# The inbox, and the wait for an answer

**Problem.** [Version 7](version-7.md) lets the chain carry a sealed message with a hold. The gateways had to use that with no state, at 10,000 credit transfers a second through 40 of them, and within 3 s.
A credit transfer takes two blocks, so a gateway can afford no poll and no read for each transfer.

## Waiting

| Option | Why not |
|---|---|
| Ask the log for the hold's end, for each request | An absent entry waits for the node's read barrier, and each try can miss by a block |
| A stream for each waiting request, as `/v1/incoming` has | Hundreds of streams of the same pages |
| **One stream of the account's statement, which all requests share** | Chosen. It starts with the first request that needs it, and stops after a minute without one, so a gateway that only pays in JSON has none |

The log remains for holds that are older than the stream, as a resend's is. Those look-ups share requests, and work on pruned nodes and in a halt.

One node pushes the stream, and it may be slow. The gateway's own receipts show which blocks must have a page. If one is a block time late, a read from any node races the stream.

A silent bank keeps its transfers waiting for 7 s, and they count toward the gateway's 20,000. So each bank may have only as many waiting as there is room left.

## The id

An answer names its message by a `MsgId` of 35 characters, and any copy must find the hold from that alone.

| Option | Why not |
|---|---|
| The reference, and the start of the sender's account | An end also needs the amount, and the checks need the message, so it takes a search |
| The order's id | It has 64 digits, and half of it finds nothing |
| **The height and the position, with a checksum** | Chosen. One page of the statement has the entry, and one read has all of the block's letters |

The price is the other direction. The entry of a hold's end does not say where the hold began, and the inbox's pacs.002 must name that. A copy that has seen the hold remembers it. Any other reads the statement backwards.
A sender could make that search long with a hold that expires after days. But an expiry's id gives the hold's height, so only the bank's own late answers cause a search.

A run against a node that really prunes showed what the relay in our tests had hidden. A page of the statement must reach back to an earlier entry, so a node gives none for an account's first block after those that it has pruned.
A reader with a cursor has the running hash, and is served. But another copy could not answer a quiet bank's newest message. Inclusion is enough for that, so the route of the envelopes now also gives their receipts on request.

## The register

A register counts only as current state. A read for each message would add the read barrier to every transfer, and the register of a thousand banks has 1.3 MB.
So the gateway proves its own account, whose state has the digest of all registers, and reads the register only when that has changed.

We first planned to check once a second in the background. But a script that removes an agent and then pays it would have got `ACSC`. Now a message waits for a check that began after it came, and only a busy gateway checks beside its messages.
A stale key does no harm, since the chain drops that message and the gateway seals it again. A message's `problem` counts only by a register that is as new as its block, or a new agent's first message would be lost for good.

## Documents

The receiver gets the sender's own elements, and the gateway changes only the header's id and totals. [Both gateways hold them to a schema](schemas.md).

A payment with no message is listed as a camt.053 with one entry. As a pacs.002 with `ACSC` it would look like the end of a transfer that the bank has never seen.

A disclosure has the content that was hashed, and not the document. With the document, a changed `InstrId` or time would pass its check. It also lets the payer disclose, who cannot open its own ciphertext.

A return's reference derives from the payment's, which its receiver must check. So a return with no UETR gets that reference as `OrgnlClrSysRef`.
A second return of a payment gets a conflict and not `RJCT`: it may be a mended resend of the first, whose customer must not be credited again.

## Measured

All runs have blocks of 500 ms, so a credit transfer cannot take much less than 0.75 s on average. Each is a single run of `load --credit-transfers`, from the pacs.008 to its status.
On one machine, everything shared eight cores beside other work.

| One machine | Transfers a second | Median | p99 | Gateways' processor time for one, both ends |
|---|---|---|---|---|
| 5 gateways, 1 validator | 1,000 | 0.80 s | 1.05 s | 1.13 ms |
| | 3,000 | 0.83 s | 1.08 s | 0.83 ms |
| | 5,000 | 0.86 s | 1.12 s | 0.71 ms |
| 8 gateways, 1 validator | 8,000 | 1.72 s | 2.89 s | 0.71 ms |
| | 10,000 | 1.84 s | 3.94 s | 0.60 ms |
| 4 gateways, and all answer, twice | 1,500 | 0.85 s, 0.84 s | 1.10 s, 1.09 s | |
| The same, and a quarter goes to a silent bank. The others' | 1,500 | 0.84 s, 0.82 s | 1.10 s, 1.08 s | |
| 40 gateways, 4 validators, a clean stop, a kill and a power loss | 2,000 | 0.89 s | 1.29 s, and 1.54 s in the worst ten seconds | |

The profile is flat. Reading XML takes a fifth, packing 7%, and HTTP about a fifth.

**The first run on 150 machines missed the aim.** At 10,000 a second the median was 2.15 s and the p99 8.4 s, and 13% expired. Nothing was lost.
All of that was one bank's. It got about 1,300 a second, and its reader listed 900, on one thread. Of its 60,500 answers only 12,100 came in time.
We had taken the listing for cheap, since five local gateways put many letters in each envelope. With 40, most letters have an encapsulation of their own.
The inbox now opens letters on all cores, and an answer has up to 10,000 messages in place of 1,000. That change has not been measured yet.

In that run one order took 0.85 s in the network, and a credit transfer takes two. So even with no backlog its median will be near 2 s.

## A stream that hides a quiet bank's transfers

The load tests give a bank ten minutes to answer, so that a slow machine fails none. That hid a fault. A bank that only receives has no receipts of its own, so nothing showed that its stream was late.
A node that sent only signs of life was believed for ten seconds, and every transfer in the first three of those expired. Proving the tip each second would cost a certificate of up to 341 KB.
So a quiet stream asks one node a second, in turn, for the account's running hash, with no proof. Only another hash starts the verified read. A liar can so cause one read in each turn, and hide nothing.

## What remains

- An inbox that falls more than 7 s behind lists only transfers that have already expired, until its load falls. The payers do not slow down, since a silent bank looks the same to them.
- [Capsules are still two fifths of a transfer's bytes](bytes-of-a-credit-transfer.md).

## How it is checked

The seeded test draws kills, halts, keys, changes of the register, a lying node and forgeries around the raise to version 7. Its first two seeds passed at once, and twelve more found two faults: the end of a forged hold with a memo was not listed, and a resend that did not match got `CNOR` in place of a conflict.
The fuzz target `letters` holds that whatever one gateway seals passes the other's checks. It found nothing in 2.9 million inputs.
A letter that was sealed from the specification alone, with Python's `cryptography`, pins the scheme.
