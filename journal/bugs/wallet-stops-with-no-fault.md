# A wallet or a draft stopped with `pruned`, with no fault

A tester of wallets found that `payment submit` failed on pruning nodes for a fresh short draft. It searched the statement from the draft's first height, and that needs the entry before. It now uses the machine's record.
If nodes can prove nothing, it sends the signed bytes, and does not call them expired.

A tester of the Python client found that a wallet tried its own receipts, or a node's list, and never both together. It now first asks for what follows its receipts.

Tests: `a_wallet_joins_its_own_receipts_that_nodes_have_pruned_to_their_list_of_later_orders`, `a_short_draft_is_submitted_and_found_again_on_pruning_nodes`.
