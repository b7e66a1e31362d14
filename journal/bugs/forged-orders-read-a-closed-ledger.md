# Forged orders read a closed ledger

**Found by** a tester of closed networks.

**How it showed.** A caller with no account posted 1,000 orders in a bank's name, signed with any key. All got `not_permitted`, but the one with the true amount came in a frame of its own. In a halt the others got `stalled`.

**Cause.** The ledger looks at a reference before any signature. The node hid each result afterwards, and passed on when and with which others it came.

**Fix.** An order that lacks its sender's token is verified against the sender's present keys before admission sees it. All that fail get one error in one frame. [The design and the times](../guesses.md).

**Cost.** See there. A request with its senders' tokens costs one more look at the ledger.

**Test.** `a_true_guess_gets_the_bytes_of_a_false_one_on_every_route_and_in_a_halt` and `a_signed_order_settles_beside_forged_ones_but_one_by_locked_keys_asks_nothing`.
