# Lost tries of settled payments stopped a wallet

The record that this entry describes [has since been deleted](../paying-without-state.md#deleting-the-record), with its tests.

**Found by** a tester of files of payments. Five payments each lost a try and settled on the repeat. A sixth lost only its answer. Once its block was pruned, both clients ended every new payment with `pruned`.

**Cause.** [The guess](retries-stopped-a-wallet.md) paired only unanswered tries. A lost try whose repeat had a receipt stood alone, and used up one of four surprises.

**Fix.** The first guess leaves out each try whose references have all settled. The second still has them, and a guess counts only if it gives the proved hash.

**Cost.** A guess that fails takes up to twice as long if there are such tries.

**Tests.** `lost_tries_of_payments_that_have_settled_are_no_surprise`, in both clients.

**Left.** A second tester found that this only moves the limit from five such payments to six. By reading, the guess sees just the recent receipts, and each later payment moves the earlier ones into the record. Both tests pass all receipts as recent.
Five lost tries also stop a wallet if their repeats were rejected, or were one file whose answer was lost. Those two cases have no test of their own. Nothing was paid twice.
Both clients would have to look each try's reference up in the record. That was not tried, since the find came minutes before the release.

**Expected to fail:** `known_limit_lost_tries_whose_repeats_are_in_the_record_are_no_surprise`.
