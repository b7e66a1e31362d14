# `account forget` let a payment be made again

It was a known issue, and a tester of wallets showed it: a restored wallet on pruning nodes forgot, and paid an invoice a second time. The command began the record above the lost orders.

It is deleted. An account whose orders are gone [moves its money](../one-search-before-signing.md#an-account-whose-orders-are-gone) under a reference that cannot have been used.

A `transfer` with no reference had a like trap. It named the reference to retry with only after a timeout or a signal, and the manual said to repeat the command after any other error. Now every
error after it may have signed names the reference. Requiring a reference was rejected: it would break every script that means each run as a new payment.

A program that signs orders by itself can still repeat a reference after the window. The chain cannot tell that from a deliberate reuse unless it holds every reference for good, which takes a new protocol
version and state that grows without end. `Light::earlier_attempts` gives such a program the height to sign at, and `Client::pay_signed` searches before it sends. `Client::submit` does not, since it is how
load and resends go out. `known_limit_before_version_5_the_chain_refuses_a_reference_that_is_signed_again_late` shows it.

No fix exists for that. Versions 1 to 4 must execute as they did, and a program that signs for itself passes no client's check. Nor can a later version fill the log with the earlier references.
The state has only a running hash of those, and every validator would need the blocks, which all may have pruned.

Tests: `a_wallet_whose_orders_are_gone_repeats_none_and_can_still_move_its_money`, `a_transfer_with_no_reference_names_the_one_to_retry_with_whatever_stops_it`.

Cost: a wallet that has forgotten under an earlier release must move to a new account.
