# A new payment under an old TxId got ACSC

**Found by** a tester of outside formats. Two transactions with no UETR had one `TxId`, amount and bank, and other customers. Both got `ACSC`, and one was paid.

**Cause.** The memo had only the currency, amount and agent. ISO 20022 lets a bank use a `TxId` again after an agreed time.

**Fix.** The memo of a transaction with no UETR ends in 32 bits of a hash of its `TxId` and `EndToEndId`. If the latter is `NOTPROVIDED`, the hash covers the customers. Another hash gives `AM05`.
A tester of payments passed the first version with an `EndToEndId` that repeats the `TxId`, with Greek names, and with one member id in two clearing systems. The customers now count in the first case, such letters in the second, and the third gets no status.

| Option | Verdict |
|---|---|
| Put more fields in the reference | Every resend of an earlier payment would pay again |
| Compare the settlement date with the payment's block | A bank may date a resend anew, and would get `RJCT` for a paid transaction |
| Mark transactions with a UETR too | A UETR is unique by its definition. Leaving those orders as they were keeps them the same at gateways of both releases |

That memo [made release 0.4.0 reject resends](old-gateway-rejected-a-resend.md), so the mark moved to a claim, and then [back to the memo from version 6 on](../claims-of-transactions.md#a-claim-is-only-a-lock). That entry has the present rule, the mark of a UETR, and what remains.

**Tests.** `another_payment_under_an_old_txid_is_never_settled_and_a_resend_is_never_rejected`, `from_version_6_another_payment_under_an_old_uetr_is_not_called_settled`.
