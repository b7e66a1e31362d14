# A payment under a BIC in small letters is paid again by its transaction

**Found by** a tester who checked clients' records. A JSON payment under `aaaadeff/TX-1` and a pacs.008 from `AAAADEFF` with that `TxId` both paid.

**Cause.** References differ by their letter case, and a transaction [claims](../claims-of-transactions.md) only the spelling of its own message.

**Open.** No fix was tried. A BIC has 256 spellings by case, so a transaction cannot claim them all, and deriving one reference from them would pay earlier payments again. A gateway does refuse such a payment once the transaction is in the log.

**Expected to fail:** `known_limit_a_transaction_meets_a_payment_under_its_bic_in_another_case`.
