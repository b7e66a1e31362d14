# A node refused a dated payment that had a receipt

**Found by** the tester who recorded clients' requests under load. A repeat got `conflict` once its reference was used again, and `frozen` once its account was.

**Cause.** Admission searched for an earlier outcome only after four kinds of refusal.

**Fix.** It searches before any denial of a dated payment, unless the order that holds the reference has the same creation time. Above the floor that search reads nothing.

**Cost.** A node that has pruned says `pruned` in place of such a refusal, for a payment at or below the floor.

**Test.** `a_dated_repeat_below_the_floor_gets_its_receipt_until_that_is_pruned`.
