# Four wrong answers about drafts

**Found by** a tester of wallets.

**How it showed.** `payment submit` called a draft `not_sent` that was paid in a pruned block, and wrote that over its results. An offline signer read that a paid draft was proved unpaid. It refused a long draft because of a short one
that had expired. And two drafts with a common row both reported it as `paid_now`.

**Cause.** The forecast dropped the news that its search was incomplete. One sentence served two kinds of proof. The wallet noted when a short draft wakes, and a long draft has no proved height to compare that with.
Runs took turns by their first row only.

**Fix.** An obstacle after an incomplete search is the error `pruned`, which leaves the results alone. The offline sentence says what is proved. A signer has checked that a draft is awake, so it notes no height.
Runs take turns by sender and last valid height, which equal orders share.

**Cost.** Drafts of one account that end at the same height are submitted one after the other.

**Test.** `a_draft_that_may_have_been_paid_in_a_pruned_block_is_not_called_unpaid` and `an_offline_signer_does_not_call_a_paid_draft_unpaid`. In both clients, `…_does_not_keep_a_long_one_from_being_signed…` and `of_two_drafts_that_share_a_row_…`.
