# A received payment was called "unpaid, proved"

**Found by** a tester of clients and a tester of upgrades. `/v1/incoming/{payer}/{reference}` gave 404 `unpaid` for settled payments, also in blocks that nodes still had. A shop would ask its customer to pay again.

| It took | Cause |
|---|---|
| An account that has never paid, and a node that has pruned its opening | The index jumped to the present, and stored no trace of that |
| A payment from before protocol version 5 | The index began at that version |
| A gateway of 0.4.1 at pruned nodes | Its index was taken over, which has no received references |
| Another spelling of a name than the payer's order has | The route had a list of spellings of its own |
| A `since` above the newest block, or a `created` for a payment with none | An empty search counted as a proof |

**Fix.** [An index that knows its span](../silence-is-no-proof.md), and a search that reads the statement outside it. It takes all of a payment's names from the function that paying uses. The last two mistakes get 400.
`unreceived_below` and `has_received` are deleted.

**Cost.** At pruned nodes, a gateway that has not read the pruned blocks answers 503 `pruned` for a reference that it does not find, unless the caller gives `since`.

**A wrong guess.** We first let a stored mark above the newest block count if its hash was the account's. After blocks are given up, the store would then have dropped new entries at those heights as known.

**Tests.** All of `gateway/unpaid.rs`, such as `what_came_before_a_gateways_first_start_is_found_or_unknown_until_a_node_has_it`. The seeded histories now also ask the receiver's gateway.
