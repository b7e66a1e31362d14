# Protocol version 7

**Problem.** A paid bank learned only an amount, and could not refuse. Each bank kept its own unsigned list of the others. Anyone with a node's address read every balance.
Holds already gave an accept-or-decline in a second, but each hold and each acceptance had its own signature: 3,735 bytes for the pair with a hybrid payer, against 130 for a payment in a bulk.
A hold of 7 s was accepted after 25.6 s across a halt, since it counted blocks. And the limit on an account's lasting references allowed 556 a second.

**Decision.** The specification has the result, in [the register](../docs/specification/register.md), [credit transfers](../docs/specification/credit-transfers.md) and [closed networks](../docs/specification/closed-networks.md). Sizes below are calculated unless a section says that they were measured.

## Where the ciphertext and the deadline go

Neither may be in the id, because a resend seals anew and may have another deadline. Both must be signed, and must outlive the witnesses: a node that replays needs the deadline, and a receiver needs the message.

| Option | Cost |
|---|---|
| In the order, and left out of its id, as a rekey's proof is | The body keeps its form. But one id then has several listed forms. A client that rebuilds a leaf from its own order fails on another gateway's attempt, and every comparison of two orders needs an exception. Each receipt carries a ciphertext, and messages cannot share an encapsulation |
| In the witness | Pruned after hours, and absent from lean bodies |
| In `Details` | It is in pledges and entries, which must be equal across attempts. Every plain payment grows in memory, which cost a tenth in version 5 |
| **Beside the members of a new bulk, and then in two lists of the body** | A body and its contents get a second form |

With the last, an id still fixes its listed transfer. A payment with a deadline is listed as the plain `Pay` that version 1 has, so receipts, the log and `is_same_payment` need no change. A block with no deadline and no message has version 6's form.

A leaf of the envelopes' tree is all that one dispatch says to one receiver. A leaf for each message would need a second proof for the encapsulation, and the leaf shows nobody anything that is not theirs.

| In a body, for one credit transfer | Bytes |
|---|---|
| The hold, its deadline, and its letter's position and length | 159 |
| The end | 157 |
| The ciphertext, beyond the packed document, with its padding | 129 on average |
| An envelope, shared by the messages of one dispatch to one receiver | 1,160 |

The envelope is the largest part when traffic is spread thin: 40 gateways at 250 a second each, with one dispatch a block, put three messages in each. A context that lasts for many blocks would save that. But a message could then be read only with an older block,
which a node may have pruned, and a gateway would need state. A new scheme of message keys can do it later, with no protocol version, since the chain only bounds the lengths.

## The entry shows the commitment

A receiver reads its statement, which proves that nothing is left out. If only the order had the commitment, the receiver would need a receipt for every incoming payment to learn that it has no message, and a node could stall it on each.
With the annex, the entry says that a message exists, where it is and what it must hash to. The decline's code is there for the same reason.

## An end has no reference

| Option | Why not |
|---|---|
| An ordinary reference, as `Accept` has | A lasting account logs 65 bytes more for each, and uses its limit. The receiver must invent a name that survives a rejected attempt |
| No rejections: an end takes effect or is dropped | A late acceptance gets no answer, and a lane can fill blocks with ends that cost it nothing |
| Rejections, and no memory of them | Anyone can replay a rejected end in every block, and one id gets many receipts |
| A throwaway reference, held for one window under the sender's number plus 2^31 | The first draft. But admission and clients match a committed order to a waiting one by sender and reference, so each would have needed the second key too |
| **A throwaway reference with a prefix that no other order may have** | 16 bytes. One hashed reference in 2^48 is refused |

The prefix matters. With any reference, an end would block a lasting payment for a window, and that payment's client would take the end's receipt for a final conflict.

## The logged end

An entry has 65 bytes in the store, in segments and in archives, so the reason had to fit. The 32 bytes of the id are 28 of the pledge's hash and the 4 of the code. The position still finds the end's receipt.
The hash gives a second gain. It names both accounts, so a proof needs no account record to tie a number to an id, and the receiver can have it in a closed network. An id does the same for an order, so `LogFact` covers both.
Finding two pledges with one hash takes 2^112 steps, and two orders with one id 2^96.

The price is a second entry for each credit transfer: 112 GB a day in each node's log at 10,000 a second.

## Which time

An order is late by its own block's time. By the parent's, the first block after a halt would settle what the halt had made late, which is the very fault.
But drafts are executed before their clock is known. So an execution keeps the span of times in which all its comparisons stand, and is done again only if the proposal's time is outside it.

Expiry goes by the parent's time. By the block's own, a silent bank would put a deadline inside every span, and every block would be executed twice. It costs the payer one block more to learn of a timeout.

## Room

Version 6 rejects a hold that finds no room, which is final, and counts by sender. A payer's holds for one silent bank would then fail its payments to all others. So the hold is dropped, and interbank holds count by pair.
If 39 banks each hold all that they can for a silent one, each has 24,386 open, and any other pair still has room for about 14,600. They have a room of their own, so that they take nothing from the quotas of genesis, and no crowd of accounts takes theirs.

A block expires as many holds as it may make. The old 4,096 a block would have fallen behind at 8,192 a second.

## The register

| Option | Why not |
|---|---|
| The message key in the account's leaf | A sender would need the receiver's record, which a closed network must not show. Absence would need it too |
| A trie with proofs of absence | A gateway wants all agents anyway, to match BICs with member ids. A thousand banks are 1.3 MB |
| Rows that are never removed | A stolen issuer's key could fill the register for good |
| Mailboxes only for listed accounts | A bank could not publish its key before the house lists it, so its first payments would come with no message |

A lock shuts the mailbox and does not remove it. With no mailbox, senders would pay the stolen account at once, with no message. The issuer can also unlock. Otherwise a stolen issuer's key could lock every account, and each would need a grant and new keys.

A member's limit is half of what blocks may log, and no new parameter. So it follows the epoch's length and the operators' one limit on the log's growth.

## What a second reader found in the first draft

None of these paid twice or gave a wrong status.

| Finding | Change |
|---|---|
| A hold for a silent or locked bank was dropped for ever, so its payer never got an outcome | An order that is late by the parent's time is never dropped for room or for its key |
| Any account could put 32 KiB in an inbox for one entry of its limit | Each started KiB counts, and every message is lasting |
| A thief's accomplice could accept its holds after the lock | The acceptance is rejected |
| A packed length depends on names, and on text that a customer chooses | Padding to 128 bytes |
| Listed accounts' mailboxes used up the room of unlisted ones | Those are counted apart |

## Closure

A committee has a reader's fingerprint and not its keys, which would add 2 kB to each handover and so to each receipt file. An open committee keeps version 5's form, so release 0.4.1 derives the one that raises the version, and stops with a clear error.

## Measured

A credit transfer in a full dispatch to one bank takes 221 bytes as it is signed and 322 in the body, for the hold and its end together. Its ciphertext comes on top. It was 3,735 with no message.

A plain payment is not measurably slower. These are medians of seven or eight runs in turn on a shared machine, in processor time, of `keyturn-lab bench ledger --accounts 100000 --blocks 12 --processor-time`:

| | Before | After, on version 6 | After, on version 7 |
|---|---|---|---|
| Single payments a second | 44,750 | 44,667 | 44,685 |
| Execution of one, in µs, with its range | 3.02 (2.97–3.29) | 3.13 (2.95–3.24) | 3.09 (2.47–3.31) |
| Payments a second with `--bulk 100` | 262,935 | 263,426 | 265,215 |

## How it is checked

The ledger's tests compare seeded traffic with a model, through replay, redo and snapshots. The simulator's judge keeps its own register, deadlines and log, and six planted bugs show that it can fail.
`golden/chains/recorded-7` holds a real network's files, and `clients/python/tests/version_7.json` pins the rarer bytes: the ledger writes them, and Python's verifier reads them.
