# Lost tries of settled payments stopped a wallet

**Found by** a tester of files of payments. Five payments each lost a try and settled on the repeat. A sixth lost only its answer. Once its block was pruned, both clients ended every new payment with `pruned`.

**Cause.** [The guess](bug-retries-stopped-a-wallet.md) paired only unanswered tries. A lost try whose repeat had a receipt stood alone, and used up one of four surprises.

**Fix.** The first guess leaves out each try whose references have all settled. The second still has them, and a guess counts only if it gives the proved hash.

**Cost.** A guess that fails takes up to twice as long if there are such tries.

**Tests.** `lost_tries_of_payments_that_have_settled_are_no_surprise`, in both clients.
