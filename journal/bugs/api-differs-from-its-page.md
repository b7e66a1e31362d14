# The API differed from its page in four ways

Testers of the record and of the Python client found them. Each time the code was mended.

| How it showed | Cause and fix | Test |
|---|---|---|
| A settled long order, sent again after the window, got `out_of_turn` | The ledger had forgotten its reference. Admission now looks it up in the index, as it does an expired order. If that fails the error stays, since it leaves the outcome open | `a_long_order_that_is_sent_again_after_the_window_gets_its_receipt` |
| `?height=1` on an account gave today's balance | Two queries took unknown fields, and routes with no query read none. The latter now refuse any, by the OpenAPI description | `every_route_refuses_an_unknown_parameter` |
| A bulk of one got no `results` | The form went by the number of results, and now goes by the action | `a_bulk_of_one_gets_a_list_of_results_too` |
| The stream of commits ended 60 s into a halt | A connection that waited for a block counted as idle. One whose reader does not read still does | `a_connection_that_waits_for_a_block_is_not_idle` |

Cost: an order that is out of turn takes a look-up, and a probe that adds a parameter to `/healthz` or `/readyz` now gets 400.
