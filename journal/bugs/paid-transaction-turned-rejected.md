# A paid transaction got ACSC, and later RJCT

**Found by** a tester of the gateway. A payment was made in JSON, or by member id. As a pacs.008 with the bank's BIC it got `ACSC`, and under a new directory or a wrong count `RJCT`.

**Cause.** `ACSC` could rest on an equal action. The action depends on the directory, and is a cancellation after any fault. All else counted as another payment.

**Fix.** A transaction keeps what it asks for apart from what is sent. The comparison has three results, and the directory can only turn "unknown" into "the same", or "another" into "unknown". An unknown one gets 409 and no status.
A first design called a payment another one if the directory gave the two ids different accounts. That still turns when just one of a bank's rows moves.

**Cost.** Such a transaction keeps its whole message from a 200 until it is taken out. Some that 0.4.0 answered get that 409: a reference that is reused with the same amount for another bank, where either order names its bank in another way, or both banks share an account.

**Test.** `no_directory_or_fault_gives_one_transaction_both_statuses`.
