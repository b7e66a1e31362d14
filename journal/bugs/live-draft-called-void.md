# Verdicts that rested on one node, or on an old state

Testers of both clients found three.

**A live draft was called void, and then paid.** It was submitted through a follower that lagged by 1.8 s. Any sent hash outside the draft's row counted as a later one, and this
one was earlier. Comparing heights was the first idea, but no signature covers the draft's. A draft is now void only if the account's orders lead from its `after` to a proved hash outside
its row. `payment sign` had the same fault, and `expired` was a node's word too: it now takes a proved height, and a search through it.

**Paid rows were reported as `refused`.** One node passed a bulk on and answered `forged` three times while the other was busy. A refusal now counts only once a second node agrees,
or no other is up. Even then the row is `unknown`, since the bytes are out.

**An earlier payment was reported as paid now.** The search ended at a slow node's height, and the resend got the first receipt. A receipt now counts as this run's only if it is of
an attempt that this run signed. Each run shortens its attempts' life by up to a sixteenth of the window, so that two runs make different ids. When that part was drawn at random, a later tester saw 1 pair in 76 collide.
A run now locks one of those 76 remainders on its machine.

Two runs that submit one draft send the very same bytes. On one machine they now take turns, in both clients, and the second starts from the first one's receipts. So a run that is paused holds up another of the same draft.

Left, with no fix: on two machines, both may report `paid_now`. The money moves once. Each sees just what it would see alone, and a receipt does not say who delivered the bytes.
`known_limit_of_two_machines_that_submit_one_draft_only_one_has_paid_now` shows it.

Tests: those of `wallets/verdicts.rs`. Cost: more rows end as `unknown`.

**Later.** [Reports now say only what is proved](../reporting-payments.md), which ended the known limit of their fields.
