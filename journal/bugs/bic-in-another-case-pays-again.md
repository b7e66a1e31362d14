# A payment under a BIC in small letters is paid again by its transaction

**Found by** a tester who checked clients' records. A JSON payment under `aaaadeff/TX-1` and a pacs.008 from `AAAADEFF` with that `TxId` both paid.

**Cause.** References differ by their letter case, and a transaction [claims](../claims-of-transactions.md) only the spelling of its own message.

**Fix.** A transaction also asks the log for its agent in capitals and in small letters, in either length, and gets 409 if one of those has paid. That is up to four references more in a read that it made anyway.

**Test.** `a_transaction_has_no_status_from_a_payment_under_another_spelling`.

## What remains

This describes release 0.4.1. [Such spellings are now refused, and searched for in every case](../one-name-for-a-payment.md).

A read does not see a payment that is under way or from before version 5, and asks for no mixed case. In the other order, a gateway refuses every spelling once the transaction is in the log, but the command line and the libraries do not.
A gateway also pays under a member id or a branch's BIC in another case once the transaction's block is pruned, since only the memo tells that from a namesake such as `INV/7`.

| Option | Verdict |
|---|---|
| Read or claim every spelling | A BIC has up to 2,304, and a message 10,000 transactions |
| Derive one reference from all | Every earlier payment in small letters would pay again |
| Have each payment under `x/y` claim `X/y` first | It doubles the time of payments that have nothing to do with ISO 20022, and takes references that callers of 0.4.0 may use for others |
| Refuse a reference that begins like a BIC in small letters | `invoices/7` does, and release 0.4.0 takes it |

**Expected to fail:** `known_limit_a_transaction_meets_a_payment_under_its_bic_in_mixed_case`, `known_limit_a_transfer_meets_a_transaction_under_its_bic_in_small_letters`.

## A space before the TxId

A tester of payments saw that a transaction whose `TxId` begins with a space and a JSON payment under `BIC/ TXID` both pay. A message's fields are trimmed, and a JSON reference keeps its inner spaces. The tester's find came too late for an attempt.

**Expected to fail:** `known_limit_a_payment_meets_a_transaction_whose_txid_begins_with_a_space`.
