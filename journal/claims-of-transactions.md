# Claims of transactions

This describes release 0.4.1. [One name for a payment](one-name-for-a-payment.md) has since replaced the marks and the reads of the log, and only the lock remains.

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
| A payment of 0 with a fixed memo | Chosen. It travels in bulks, and its id shows what it is with no block |

## A claim is only a lock

The first claims (72cdf332, a4577221) had three jobs. They locked the short spelling. They carried the mark against a reused `TxId`. And a payment that had come first under their reference gave the transaction its status.
A tester found [seven holes](bugs/holes-in-the-claims-of-transactions.md) in and around them. Most came from the last two jobs, since a status then rested on two references, of which other programs know one.

| Option | Verdict |
|---|---|
| Mend each hole | The worst has no mend. After `ACSC` from the short spelling, the own reference is either free, and pays again, or cancelled, and then release 0.4.0 says `RJCT` |
| Remove the claims | A retry under the short spelling would again pay twice from the command line, beside a waiting transaction, and after a payment from before version 5. Programs that now show a rejection there would say "unpaid", which misleads as much |
| Keep the lock alone | Chosen. A status comes only from the transaction's own reference. A payment under another spelling gives 409, and nothing is sent |

| For the mark | Verdict |
|---|---|
| In the payment's memo | Release 0.4.0 knows a resend only by the exact memo, or by its own directory |
| In the claim's memo | It was lost whenever another order had the claim's reference. A claim could also not be told from any other payment of 0 |
| In the payment's memo, after version 5 | Chosen, for a `TxId` as for a UETR. Alone, it took the guard from networks on version 5, as a second reader pointed out |
| In a second claim, under a reference that nothing else uses | Chosen for a `TxId` on version 5. Its id covers the mark, so a resend is checked with no block. It counts only against a payment in a later block |

Another mark in a memo gives `AM05` only if both transactions have no UETR, and each has an `EndToEndId` of its own. Otherwise it gives 409, since release 0.4.0 let a resend mend a name, or change the `EndToEndId` under a UETR.
A claim's id does not show what its mark covers, so another one there gives 409. An unpaid transaction that finds another's mark is cancelled, since its payment would pass for that one's.

## Cost

A transaction that makes a claim takes two blocks in place of one, two entries of the log, and one rejected entry in the statement. On version 5 the mark takes one more of each. The rate of such messages was not measured.
On a network that began before version 6, each message also asks the log for [names in quotes](bugs/holes-in-the-claims-of-transactions.md#the-second-tester).
A transaction that meets a payment under another spelling never gets a status, even if the amounts differ. Release 0.4.0 paid it, and its gateways still do.

A tester saw three more costs, in few runs. None has a test.

- In a halt of 19 s, release 0.4.0 waited and then settled a new transaction. Now it gets 503 `stalled` after 10 s, since the log is read first.
- On version 5 the claims use up time. A transaction whose `RjctTm` lay 2.2 blocks ahead got `TM01`. With blocks of 10 s, one took 30 s of the 31 that a request may take.
- A suspended account's unpayable transaction with no UETR gets 503 `suspended`, where release 0.4.0 gave `RJCT`.

## What remains

A payment with no mark cannot be told from another with its reference, amount and bank, since the chain has nothing else of it. Those are all payments of 0.4.0 or of JSON, and those with a UETR up to version 5.
A date does not help, since a bank may date a resend anew.
A halted node does not say that such a payment has no mark, so the gateway asks its own index. The resend gets 409, or 503 if that index ends before the payment.

Those payments have no claim either, so the command line and the libraries pay them again under the short spelling, as in 0.4.0. A claim at each resend would cover only those that are resent. `known_limit_a_transfer_meets_a_transaction_that_has_no_claim` shows it.

The command line, the libraries and gateways of 0.4.0 show the claim under the short spelling, as a rejected payment of 0 with the memo `pacs.008`. The released ones cannot be changed.
For the others, each look-up and each conflict of both clients would have to follow a claim to another reference, and a receipt would then not match the reference that was asked for. That was not built.
`known_limit_the_command_line_finds_a_transaction_under_its_short_bic` shows it.

A dated account's claim holds its reference against payments with a `created` for one window. After that, [the clients' indexes](bugs/dated-payment-passed-a-claim.md) refuse such a payment.
