# ISO 20022: a rejection that stays true

**The problem.** A bank's core system sends pacs.008, and refunds its customer when the answer is `RJCT`. It also sends the same transaction again after any doubt, perhaps to another copy of the gateway.
The gateway keeps no state, and that copy may have another directory or another date. So its own checks say nothing of whether the transaction is paid.

## What `RJCT` rests on

| Option | Verdict |
|---|---|
| Reject on the gateway's own checks | It rejects a paid transaction whose agent has since left the directory |
| Look the reference up first | An earlier order may still be on its way. Only a statement proves absence, and that grows with the account. And a replay pays a future-dated transaction after its refund |
| Cancel the reference, and report the first outcome | Chosen. It costs one signed order, and the answer is proved and final. A corrected transaction needs a new UETR |

No order can name a transaction that has no UETR or `TxId`, or whose `AccptncDtTm` is missing or far ahead for a dated account. These first got `RJCT` with no proof, which was wrong.
A paid UETR that came again without its time was rejected, and one whose time lay ahead was rejected and later paid. Now the whole message gets 400.

## Another time of acceptance

The chain names a dated payment by its reference and its exact time. So a paid UETR that came again after its window, with the time cut to whole seconds, got `AB03`.
Before it answers so, the gateway now reads the statement for settled payments of that reference whose time is within a minute. It does that once for a message.

Two cases are open. A time that is over a minute earlier can still get `AB03`. A later time that is above the floor is a new payment, whatever the first one's status was.
To find those, each payment would need a search of the whole statement, which is the cost that dated accounts avoid. The second has the test `known_limit_a_dated_accounts_uetr_is_paid_once_whatever_its_time`, and the first has none.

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

- **One pass, and no tree.** Generated types would cover one version each, and the ten samples have three, in four kinds of envelope. A tree of a 16 MiB message could hold four million empty elements. The scanner keeps 21 paths, and refuses a path that comes twice.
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
