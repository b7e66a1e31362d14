# Changed terms were taken for those that had settled

**Found by** a tester who sent changed terms, and ordinary holds, through two gateways. The third case turned up while the second fix was designed.

**How it showed.**

- After terms had settled, the same terms without their last legs got `settled` too. With one more leg they got a 503 for ever.
- A payer made an ordinary hold under its leg's reference. The terms settled, and a second attempt then got `rejected`.
- Settled terms lost their *first* leg. Each later hold then had a new number, and so an unused reference. Once the payers had held again, attempt 2 paid those legs a second time.

**Cause.** A member of an atomic bulk has the id that it would have alone, so its outcome does not show which bulk had it. With the references `NAME/LEG/ATTEMPT`, the members of shortened terms were all members of the longer ones.
And only the holds tied one attempt to the next.

**The first fix fell short.** It read the first bound hold, whose digest names the terms. That told nothing once nodes had pruned the hold, or if no hold was bound, and the command line asked only after a failure.

| Option | Verdict |
|---|---|
| Put the digest in every reference | Exact, but changed terms then share no reference with the first, and the chain would pay both |
| Put the digest in a memo | An acceptance can have no memo, and some terms have only acceptances |
| Prove that the reference after the last is unused | The log proves no absence, and the statement may be pruned |
| Give the last member a reference of its own | Terms that lose a payment in the middle still match |
| Number the members from the end | Chosen |

**Fix.** The last member has the reference `NAME/ATTEMPT/-1`, the one before it `NAME/ATTEMPT/-2`, and so on. An acceptance contains its hold's reference `NAME/LEG`, which counts from the start, and all terms have an acceptance.
So terms of another length differ under a shared reference, as other terms of the same length do. The log proves that for ever.

All terms of a name share `NAME/ATTEMPT/-1`, and an attempt is sent only once that reference is proved rejected for each earlier one. So a name settles once, and a node that hides entries can only cause a refusal.
A settlement no longer has a `created`, since the log keeps no dated order. That costs a dated settler one entry a leg, as each of the holds does.
Python's `settle` took any references from its caller, and so had the same fault. It now takes a file of terms and an attempt.

**The first spelling collided.** It was `NAME/-1/ATTEMPT`, which is also the reference of a hold for terms named `NAME/-1`. A settler that had made such a hold was told that other terms had settled under `NAME`.
No hold's reference ends in a negative number, so that part now comes last.
The same tester saw Python raise a `NodeError`, which invites a retry, though it had proof of a member's conflict. And `pay_atomically` returned settled and rejected receipts together, if its list mixed two earlier ones. Both now raise `Conflict`.

**The second spelling was open to ordinary payments.** A settler that paid under `NAME/1/-2` could neither send that attempt nor skip it. A payment under `NAME/1/-1` was taken for other terms.

| Option | Verdict |
|---|---|
| Tell a stray payment from a member | Only the witness differs, and the log does not keep that |
| Add a member that marks the bulk | It changes the digest, to which stored holds are bound, and costs one of 256 legs |
| Hash the text in a domain of its own | Not enough. 32 hex digits reach any reference, and a draft shows them before they are used |
| Give members a fixed prefix, and refuse it for all else | Chosen |

The first six bytes of a member's reference are now `ff7465726d73`. The check that every payment passes refuses them, except in a list that accepts a hold, and in a withdrawal. `hold accept` refuses them in its argument. So does the reader of drafts, since at first an offline signer signed one that had been edited. Look-ups still take them.
One ordinary reference in 2⁴⁸ is refused by chance. Ten bytes are left for the hash, so two of a settler's billion members collide with a chance of 4 in 10 million. The chain would then refuse the second.
Nobody can work such a reference out by eye, so `terms check` gives each leg's.

The attempt in `golden/version-5` has the second spelling, which no release had. Its accepted holds still show those terms as settled.

**The price.** An attempt cannot be skipped, though its draft can be withdrawn. The chain knows nothing of the prefix, so a program that signs its own orders must keep the rule itself.
The test of that withdrawal found another fault. Python could withdraw no draft but one of payments or keys, since it left each line's act in.

**Tests.** `changed_terms_under_a_settled_name_are_not_called_settled_and_pay_nothing`, in Python too, `a_node_that_hides_a_settlement_cannot_have_changed_terms_paid`,
`settled_terms_are_told_from_shortened_ones_after_nodes_have_pruned_their_holds`, `shortened_terms_with_only_ordinary_holds_are_not_called_settled`,
`terms_that_have_lost_or_gained_a_leg_conflict_with_those_that_have_settled`, `terms_that_have_settled_with_an_ordinary_hold_are_never_called_rejected`, `terms_with_only_ordinary_holds_are_not_called_failed`,
`test_a_settlers_hold_for_other_terms_takes_no_reference_of_its_own_terms`, and in both languages `no_other_order_takes_a_reference_of_an_attempt` and `a_dated_settler_withdraws_a_drafted_attempt_and_sends_the_next`.
