# Before version 5, a wallet stopped once nodes had pruned one of its orders

**Found by** a reviewer of the known limits. A tester of upgrades also saw a settled draft become `unknown`. Release 0.3 did neither.

**Cause.** Release 0.4.0 [deleted the wallet's record](../paying-without-state.md#deleting-the-record), though every upgraded network runs version 4 first. An old record counted only if it led to the account's present hash.

**Fix.** `crates/client/src/past/kept` keeps a record again until version 5. One file has all orders up to a block, and is replaced after each search. Later receipts, and orders that have left, get a file each, so runs need no lock for those.
The [guess at a killed run's orders](killed-payment-stops-a-wallet.md) is that of release 0.3. An outcome in the machine's record counts even if later orders are missing.

Release 0.3's sorted runs were not brought back, since their merging and setting aside took most of its code. That release does not read the new files, so after a return to it a wallet needs nodes for the orders since.

**Cost.** Before version 5, a payment writes three more files, one of them with about 57 bytes for each order that the account has ever sent. If nothing can be written, it warns and pays.

**Tests.** Those of `crates/keyturn/tests/cli/wallets/kept_record.rs`, most of which are release 0.3's.

**Expected to fail:** `known_limit_a_wallet_that_has_lost_its_record_pays_though_nodes_have_pruned_its_orders`.
