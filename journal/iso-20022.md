# ISO 20022: a rejection that stays true

**The problem.** A bank's core system sends pacs.008, and refunds its customer when the answer is `RJCT`. It also sends the same transaction again after any doubt, perhaps to another copy of the gateway.
The gateway keeps no state, and that copy may have another directory or another date. So its own checks say nothing of whether the transaction is paid.

## What `RJCT` rests on

| Option | Verdict |
|---|---|
| Reject on the gateway's own checks | It rejects a paid transaction whose agent has since left the directory |
| Look the reference up first | An earlier order may still be on its way. Only a statement proves absence, and that grows with the account. And a replay pays a future-dated transaction after its refund |
| Cancel the reference, and report the first outcome | Chosen. It costs one signed order, and the answer is proved and final. A corrected transaction needs a new UETR |

No order can name a transaction that has no UETR or `TxId`. It first got `RJCT` with no proof, which was wrong. Now the whole message gets 400.

## Another time of acceptance

A dated account's order first took its `created` from `AccptncDtTm`. A resend with a later time was then paid again, or paid after `RJCT`. With an earlier time, a paid one got `AB03`.

The field cannot carry that weight. ISO 20022 defines it as the moment at which the order has passed the debtor bank's checks, so a bank that checks again may stamp again. The schema makes it optional, keeps it outside `PmtId`, and needs no zone.
None of the ten public samples has it, those of RTP and SEPA included. We opened no scheme's rulebook, so nothing here rests on one.

**No bounded state can fix it.** Suppose the state has `b` bits, and `n` UETRs have been paid. Once the sets of `n` UETRs outnumber `2^b`, two histories with different sets leave the same state, as far as anyone can read it without the history.
Send a UETR that only one of them has, with a fresh time. The answer is the same in both, so it either pays twice or refuses a new payment. A floor escapes this only because the time is part of the name. So someone must keep something for each UETR.

| Option | Verdict |
|---|---|
| Search the statement around the given time | Built first, for a minute either way. It mends rounding, and nothing else |
| Search the whole statement, or index it in the gateway | It grows with the account, needs every body, and makes safety rest on a gateway's state |
| Keep references for some days | The same cost for those days, and a later resend pays twice |
| Refuse ISO 20022 on a dated account | Safe, but a bank must then split its money over two accounts |
| Both a `created` and an entry in the log | New bytes, and a stale time would still need a search |
| Let a dated account send lasting orders, and send each transaction so | Chosen. It deletes one rule of the chain and the search. Each transaction costs every node one entry of the log, as from a lasting account |

The shipped clients still demand `created` for a dated account's other payments, so that a retry cannot forget it. A payment with a `created` stays another payment than a transaction under the same reference, just as if it came from a second account.
While such a payment holds the reference, the transaction gets no status, since the log would not keep that status true.

## The same transaction, or another under its UETR

Five public samples share one UETR and one amount, and one of them pays another agent. That one must be rejected. A resend whose agent now has another account must not be.
On the chain the two look alike: the same reference and amount, and another receiver.

| Option | Verdict |
|---|---|
| Compare only the amounts | It reports that sample as settled, though its agent got nothing |
| Ask whether the first receiver belongs to another agent | It fails when an agent moves from one sponsor to another |
| Put a hash of the message in the memo | `MsgId` changes on a resend |
| Put the currency, amount and agent in the memo | Chosen. It takes about 25 bytes, and tells a sponsor whom the money is for |

## Reading

- **One pass, and no tree.** Generated types would cover one version each, and the ten samples have three, in four kinds of envelope. A tree of a 16 MiB message could hold four million empty elements. The scanner keeps 20 paths, and refuses a path that comes twice.
- **The namespace is checked on the body's children.** One sample has the body itself in its envelope's namespace.
- **A branch's BIC does not fall back to its head office.** That seemed convenient, but separate banks can share the first eight letters.
- **An instructed agent that is unknown does not fall back to the creditor's agent,** which would pay a bank that gets no message.

The fuzz target ran 3.9 million inputs in three minutes, and found nothing.

## Cost

These are single runs of a debug build on a heavily loaded machine, with a hybrid account and blocks of 500 ms.

| Transactions | Wait | The gateway's processor time |
|---|---|---|
| 1 | 0.44 and 0.51 s | |
| 100 | 0.46 s | 0.02 s |
| 10,000, in 6 MB | 0.68 s | 0.47 s |
| The same again | 0.61 s | 0.48 s |
| 10,000 in a wrong currency | 2.7 s | 2.4 s |
| 10,000 under the UETRs of other payments | 8.5 s | 2.3 s |

A cancellation cannot go in a bulk, so each takes a signature. A conflict with a settled payment fetches that receipt. If all nodes have pruned it, the whole message gets 503 until a node with an archive is named.
