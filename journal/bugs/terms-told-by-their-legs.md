# A gateway misjudged whether terms had settled

**Found by** a tester who sent changed terms, and ordinary holds, through two gateways.

**How it showed.** No money moved wrongly, but a settler that acted on these answers could have paid a leg twice.

- After terms had settled, the same terms without their last legs got `settled` too. With one more leg they got a 503 for ever.
- A payer made an ordinary hold under its leg's reference. The terms settled, and a second attempt then got `rejected`.

**Cause.** A member of an atomic bulk has the id that it would have alone, so earlier outcomes do not show which bulk had them. And the gateway read only the first hold to learn whether another attempt had settled.
It took an ordinary hold for a conflict, though the chain lets a hold's receiver accept one in any bulk.

**Fix.** `Terms::fate` reads on to the first bound hold. A settlement gets a 409 if that hold is for other terms, or if the attempt is rejected and all holds are ordinary and accepted.

**Tests.** `terms_that_have_lost_or_gained_a_leg_conflict_with_those_that_have_settled`, `terms_that_have_settled_with_an_ordinary_hold_are_never_called_rejected`.

`terms check` also called an ordinary hold a `conflict`, and advised drawing the terms up again, though they could settle or had. It now says `unbound`: `terms_with_only_ordinary_holds_are_not_called_failed`.

**What is left.** Shortened terms still get `settled` if nodes have pruned the hold, or if no hold is bound. Each leg that they list has then settled. The command line counts such legs as settled before its run.
`known_limit_shortened_terms_with_only_ordinary_holds_are_not_called_settled` shows the second case, and the others have no test.
