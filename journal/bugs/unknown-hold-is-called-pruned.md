# A gateway calls an unknown hold `pruned` beside a full node

**Found by** a tester who checked clients' records. A gateway named two nodes that prune and one that does not. A mistyped id got 503 `pruned`, and not 503 `not_found`. Release 0.4.0 does the same.

**Cause.** When no node proves anything, the client reports the refusal that most nodes give.

**Open.** Letting one `not_found` win would let one liar call an ended hold unknown, which misleads more. Neither answer denies the hold.

**Expected to fail:** `known_limit_an_unknown_hold_is_not_called_pruned_beside_a_full_node`.
