# One node's unproved word still decided

**Found by** a tester of wallets, who showed the first two and suspected the next two, and by the test of one liar once it was wider.

- One node named a false first height of protocol version 4. `payment draft` then wrote no history, so holders with no network could not sign.
- One node dripped a made-up list of orders. Python took each page for progress, and ran far past `timeout_s`. Its search for a date also let one node keep its turn.
- One node's `not_found` or `pruned` stood while all the others were busy or down. So that node could vouch for a holder's replaced keys, or have `payment submit` skip its search.
- Honest nodes had 1 s to deny that an account is frozen. And one node's "not frozen" stopped `account replace` and the draft of a claim.
- Beside one honest node, a liar kept a new holder out. It answered `pruned` for the holder's account, or to Python any code that may pass, or it named another network while the honest node was busy.
- One silent node made the command line wait 80 s to hear that a new holder has no account.
- `light` took its hash paths only from the node with the highest block, and asked once.

**Cause.** Each place asked one node, or asked once, and then drew a conclusion.

**Fix.** A draft tries each node's first height until one leads to the proved hash. A page that is not verified yet gains a Python call 50 ms an order. In both clients, one node's "missing" does not count against two that could not answer.
A command that needs an account to be frozen, or not to be, goes on if any node says so. Python gives up sending on one node's refusal only once the others have had their time. `light` takes a path from any node.
Once a node has said that an account is missing, the rest get 10 s a round, and 5 s once two have.

**Tests.** `test_a_lie_that_aims_at_one_step_costs_only_time`, `test_one_node_that_refuses_or_drips_does_not_outlast_one_that_falters`, `test_made_up_orders_do_not_keep_a_call_past_its_timeout`, `test_one_node_of_three_does_not_vouch_for_a_new_holder`,
`one_node_that_lacks_something_does_not_speak_for_two_that_cannot_answer` and `every_command_knows_whether_an_account_is_frozen`.

**Why the test of one liar missed them.** Its liar never refused, never dripped, and altered only an answer's middle. Two honest nodes always answered at once and outvoted it. Its accounts were newer than version 4, and nobody signed offline.
Now there is also a single honest node that is busy at first, a refusal with each code, and six more uses. Every fault against every use takes eight minutes, so a plain run gives each use three of the new faults.

**Cost.** With two of three named nodes down, the third's `not_found` or `pruned` ends as `unreachable` or a timeout. Name only the live node then. Beside one silent node, a lone "frozen" takes 10 s to be believed.

**What has no fix in a client.** The state has no proof that an account is missing. Of two named nodes, a liar is therefore believed if the honest one stays away. That looks the same as an honest node beside one that is down.
