# A reference was paid with its quotes, and again without them

**Found by** a reviewer of the known limits. It showed at honest nodes, on any network that began at protocol version 5.

**Cause.** Such a network was asked for no former spelling, though `transfer` and the gateway still took quoted references.

**Fix.** No new payment is made under a reference in quotes. It is looked up first, since refusing one that is paid would have its caller drop the quotes and pay again. Wallets ask the log for former spellings on every network.

**Cost.** A `transfer` from a lasting account takes one more request to each node.

**Tests.** `a_quoted_reference_gets_its_first_outcome_and_makes_no_new_payment` and `a_network_that_began_at_version_5_is_asked_for_former_spellings_too`.

## Gateways and tellers

These looked for the quoted spelling only among orders from before version 5, since a request to every node for each bulk would let one silent node delay all payments.
They now ask the machine's own index of the account's references, and ask the nodes only if that has the spelling, or does not reach the block at which the teller started. A dated account's index of names is asked in the same way. Look-ups heed the same spelling, so they agree with a repeat.

**Cost.** Each bulk takes a search of the index. While a lasting account has no index, each bulk takes a request to every node. A network that begins with a version above 5 needs neither.
A new payment whose text 0.4.0 has paid in quotes for something else now gets `conflict` at a gateway, as it does from a wallet.

**Test.** `a_gateway_finds_what_an_earlier_release_paid_in_quotes_under_version_5`.

## Still open: a liar can hide the quoted payment

A reader of the promises saw that nothing proves the log to lack the quoted spelling. The other nodes get 5 s after the first answer, so a liar beside a silent honest node has the payment made again.

We tried demanding the proof of the statement before each such payment. That closed the hole, but a wallet then could not pay at nodes that have pruned its orders, and `a_wallet_that_was_killed_goes_on_though_nodes_have_pruned_its_order` failed.
Each `transfer` would also read its account's whole statement. Waiting for every node would let one silent node stop all payments. Reading only a short and unpruned statement would narrow the hole, and was not built.

**Expected to fail:** `known_limit_a_liar_beside_a_silent_node_does_not_hide_what_was_paid_in_quotes`.

## Still open: release 0.4.0 pays in quotes beside a running gateway

A tester of payments had a gateway of 0.4.0 pay `"INV-1"` while a new one ran. The new one looked `INV-1` up as settled, and then paid it again. Its pacs.008 route does see such a payment.
By reading, a teller keeps the account's state from its start, and takes no later order to be in quotes. On version 5 an older program can still make one.
Asking every node before each bulk would close it, at the cost that [is described above](#gateways-and-tellers). The find came too late to try that.

[The index has since closed this](../one-name-for-a-payment.md). **Test.** `a_gateway_meets_what_is_paid_in_quotes_while_it_runs`.

## A UETR of release 0.1, and a short BIC in quotes

By reading, we had feared that a transaction pays again what release 0.1 paid under another spelling of its UUID, or an earlier release under an eight-letter `BIC/TXID` in quotes. Both are among [its names](../the-names-of-a-payment.md).
The fear was wrong, and release 0.5.0 passes the test too. **Test.** `a_transaction_meets_an_old_spelling_of_its_uetr_and_its_short_bic_in_quotes`.
