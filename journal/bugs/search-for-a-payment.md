# The search for a payment denied receipts, and had no bound

**Found by** a tester of [the fix for denials](paid-payment-denied.md), in four ways:

- A node that had pruned a settled transfer answered its very bytes with a later attempt's rejection.
- Bytes that had got a settled receipt got an earlier attempt's rejection a window later.
- One request of 1,000 forged transfers made a node read 25 GB: each of the 60 blocks that had used their reference, for each.
- One request of 16 long bulks that were out of turn cost 47 s of CPU, and got `undecided`.

**Cause.** The search took any attempt, whatever its outcome and whatever blocks it had not seen. Nothing counted the bodies that it read.
And each block with a long order's sender voided the search under way and started another, while the first ran on.

**Fix.** Only the order itself or a settled attempt ends a search. Another attempt's rejection is the answer only if every block was seen.
Each request may read 32 bodies or 64 MB in vain, and then gets `undecided`. The node remembers 16 MB of the uses that it has read, so a resend gets further.
A payment has one search at a time, whose result counts unless a later verdict found the payment fit. No search starts for a request that has ended.

**What lost.** On paper, a check of the signature first: an old transfer's keys may have been replaced, and an account can sign its own flood. An allowance alone would give an honest resend `undecided` for ever.

**Cost.** Those 16 MB and one body in memory. A request with many reused references may have to be sent several times. A node that prunes says `pruned` where it gave another attempt's rejection.
Each payment that has a receipt still costs the read of its block.

**Tests.** `a_later_attempts_rejection_does_not_stand_in_for_a_pruned_receipt`, `an_earlier_attempts_rejection_does_not_hide_that_the_payment_settled`,
`a_request_reads_few_bodies_in_vain_and_its_resend_gets_further`, `one_search_answers_a_long_order_however_many_blocks_it_outlasts` and `a_search_denies_no_payment_that_has_become_fit_meanwhile`.
