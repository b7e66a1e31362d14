# A draft was called withdrawn with nothing sent, and then paid

**Found by** a tester of wallets, who had first withdrawn the same reference in quotes.

**Cause.** A cancellation was searched for under former spellings, like a payment. To the chain those are other references.

**Fix.** A cancellation has only its own reference.

**Test.** `withdrawing_a_quoted_reference_does_not_pass_for_withdrawing_the_bare_one`.
