# A gateway misjudged whether terms had settled

**Found by** a tester who sent changed terms, and ordinary holds, through two gateways.

**How it showed.** No money moved wrongly, but a settler that acted on these answers could have paid a leg twice.

- After terms had settled, the same terms without their last legs got `settled` too. With one more leg they got a 503 for ever.
- A payer made an ordinary hold under its leg's reference. The terms settled, and a second attempt then got `rejected`.

**Cause.** A member of an atomic bulk has the id that it would have alone, so earlier outcomes do not show which bulk had them. And the gateway read only the first hold to learn whether another attempt had settled.
It took an ordinary hold for a conflict, though the chain lets a hold's receiver accept one in any bulk.

**Fix.** `Terms::fate` reads on to the first bound hold. A settlement gets a 409 if that hold is for other terms, or if the attempt is rejected and all holds are ordinary and accepted.

**Tests.** `terms_that_have_lost_or_gained_a_leg_conflict_with_those_that_have_settled`, `terms_that_have_settled_with_an_ordinary_hold_are_never_called_rejected`.

**What is left.** `terms check` calls an ordinary hold a `conflict`, and the terms `failed`, though an attempt would settle them. If no hold is bound, it still says so after they have settled, because the receiver could
also have accepted each hold alone. `known_limit_terms_that_have_settled_with_only_ordinary_holds_are_not_called_failed` shows that.

Shortened terms still get `settled` if nodes have pruned the hold, or if no hold is bound. Each leg that they list has then settled. The command line counts such legs as settled before its run. Neither case has a test.
