# A machine held all of an account's orders, and its wallet stopped with `pruned`

**Found by** a tester of wallets, in four ways, each with no fault and on nodes that had all pruned.

| How it showed | Cause | Fix |
|---|---|---|
| After `payment submit`, the wallet could not draft again | That command has no wallet, so its orders go into the machine's record. A wallet read only that record's last receipts, and Python none | After `pruned`, either client carries the wallet's record as far as the machine's, and searches again |
| A wallet of an earlier Python client stopped after `account rekey` | Python went on with `sent.sqlite`, and the command line left its receipt in `sent/` | Python takes those receipts in |
| A row that a long draft had paid stopped its whole file, with no row named | A long order's id covers its `after`, which only the receipt had | The command line keeps each `after` that it sends. If it has none, the error names the payment |
| Python's `pay` failed once after `transfer` with no reference | The last payment's block stood in for the present state, and has no sent hash | It then asks for the present state |

Reporting an unknown long order as a row's own outcome was the first idea. But a signed bulk with that row would then have been sent.

**Tests.** Those of `wallets/submitted.rs`, `test_a_wallet_takes_over_the_orders_that_its_machine_has_submitted`, `test_an_earlier_releases_record_takes_the_command_lines_receipts` and `test_the_last_payments_block_does_not_hide_the_wallets_receipts`.

**Cost.** An empty file for each long order. Python returns receipts, so it still fails for a paid row whose receipt is pruned.

**Left.** The command line does not read `sent.sqlite`, which lacks the outcomes that it reports. Such a wallet pays through Python.
`test_known_limit_the_command_line_pays_from_an_earlier_python_clients_record` shows it.
