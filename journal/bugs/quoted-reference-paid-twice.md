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
