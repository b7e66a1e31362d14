# Holds, statements and balances were older than a receipt

**Found by** the tester who recorded clients' requests, a tester of wallets, and one who followed up leads.

| Cause | Fix |
|---|---|
| The tip came from a node's status, for which the node does not ask its peers | Holds, look-ups and open statements first make a read that does |
| An honest node that said `busy` once was not asked again, so a liar's old state won | It is asked again for as long as the others are waited for |
| A clock that was behind made every block recent | If a block is ahead of the clock, nodes that see no commits are asked whether they are further |
| `receipt get` noted no height for later runs | It does |

While one node was silent, those that had said `catching_up` were not asked again either, so a payment failed beside four ready nodes. They now are.

**Costs.** Those reads take one more round trip. In a halt they fail with `stalled` after 10 s, as a balance does. A node that stays busy delays a read by up to 1 s.

**Tests.** `a_slow_clock_does_not_take_a_liars_old_state_in_a_halt`, `a_node_that_is_behind_does_not_call_an_ended_hold_held`, `one_busy_answer_does_not_let_an_old_state_win_and_a_fetched_receipt_rules_that_out` and `a_node_that_was_catching_up_is_asked_again_while_another_is_silent`.
