# Terms that "never will" settle were settled

**Found by** a tester who followed up leads. The settler paid one unit under the last reference of attempt 1, and then sent attempt 2 with a program of its own.

**Cause.** Only clients know that a name settles once, and the check read no hold once the name was taken.

**Fix.** It reads the holds in that case too. An accepted bound hold proves `settled`. Otherwise the advice is to see that the holds have ended unpaid before drawing up new terms.
A tester of the ledger also showed that the check overlooked a frozen settler, dropped its warning of an unbound hold, and that `terms settle` counted a leg from the settler to itself as spent. Those are corrected too.

**Left.** A payer's other order under its leg's reference still stops the terms. A reserved prefix for legs would change their references, so that holds which are in place would be made twice.
Having `terms settle` refuse an unbound hold would not help, since it takes that hold together with all others, and a refusal leaves it to be accepted alone.

No fix was built. The other order can come before the terms are drawn, from a wallet that never sees them, and `NAME/1` is a lawful reference for any invoice. Afterwards the leg cannot move to another reference,
since the digest covers that and the other holds are bound to the digest. Other references for new terms only would let a cycle that is drawn again after an upgrade settle twice, unless clients first looked for the old ones, whose absence nothing proves at pruned nodes. Payers on 0.4.0 could not hold for such terms either. And the chain learns of terms only with their settlement.
Only the payer itself can do this, and it can always stop terms by not holding. An ordinary hold pays only what that payer has signed, and `terms check` calls it `unbound`.

**Tests.** `terms_are_judged_by_their_holds_if_their_settler_has_used_up_their_name`, `failed_terms_still_warn_of_an_unbound_hold_and_a_frozen_settler_blocks_others` and `a_leg_from_the_settler_to_itself_is_not_counted_as_spent`.

**Expected to fail:** `known_limit_terms_survive_another_order_under_a_legs_reference`.
