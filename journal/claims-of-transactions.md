# Claims of transactions

A pacs.008 transaction with no UETR is named by its debtor agent and its `TxId`. Three bugs came from that.

- The reference spells a BIC in eleven letters. A bank that retried in JSON with the eight of its own message [paid twice](bugs/resend-with-a-long-bic-paid-again.md).
- A bank may use a `TxId` again, and [the new payment was called settled](bugs/reused-txid-was-called-settled.md).
- The fix of that put a mark in the memo, and [release 0.4.0 then rejected resends](bugs/old-gateway-rejected-a-resend.md).

## Options

| For the two spellings | Verdict |
|---|---|
| Derive one reference from both | Every resend of an earlier payment would pay again |
| Read the log before sending | This was the first fix. A read cannot see an order that is under way, a dated one, or one from before version 5 |
| Lock the name inside the gateway | A retry goes to another copy just when the first is silent |
| Have the JSON payment take the long spelling too | Only the rare route would pay for it. But `INV/7` and `inv/7` are two payments, and the command line would stay unguarded |
| Have the transaction take the short spelling first | Chosen. The chain decides which came first, for any program |

| For the order that takes it | Verdict |
|---|---|
| A cancellation | It cannot share a signature, so a message would need 10,000 |
| A payment of 0 | Chosen. It travels in bulks, and its outcome `zero_amount` shows what it is with no block |

| For the mark | Verdict |
|---|---|
| In the payment's memo | Release 0.4.0 knows a resend only by the exact memo, or by its own directory |
| There, but only after version 5 | A network on version 5 would lose the mark, where a reuse is lawful |
| In the claim's memo | Chosen for a `TxId`. The claim's id covers it, so a resend is checked with no block |
| A claim for each UETR too | It would double the cost of all transactions, against a reuse that the standard forbids. A UETR gets its mark in the memo, after version 5 |

A claim counts only against a payment in a later block. Otherwise a new transaction under an old `TxId` could claim it, and turn the resend of the paid one into a duplicate.
Another mark under a UETR gives 409 and not `AM05`, since release 0.4.0 let a resend change its `EndToEndId`.

## Cost

A transaction with no UETR takes two blocks in place of one, two entries of the log, and one rejected entry in the statement. The rate of such messages was not measured.
The command line, the libraries and gateways of 0.4.0 show the claim under the short spelling, as a rejected payment of 0. Before, they called that spelling unpaid.

## What remains

A payment with no mark cannot be told from another with its reference, amount and bank, since the chain has nothing else of it. Those are all payments of 0.4.0 or of JSON, and those with a UETR up to version 5.
A date does not help, since a bank may date a resend anew.

A dated account's claim holds its reference against payments with a `created` for one window. After that, only a gateway refuses such a payment under the short spelling. The fix is for both clients' indexes of names to count a claim as a payment. It has not been tried.
