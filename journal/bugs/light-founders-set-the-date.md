# Light founders set the date

**Found by** a tester of the fix for dates. Four founders of seven, with 4% of the weight, made their descriptors on a machine that was a day fast. Every payment of the first day was dated a day ahead.

**Cause.** The time of genesis was the descriptors' median by count, and the blocks' time never falls.

**Fix.** The median is moved, if need be, until a third of the weight is no later and a third no earlier. A right clock is then on each side.

**What lost.** A plain quantile by weight. Descriptors are made over days, so it would give most of them another hash than earlier releases build.

**Cost.** Where founders with under a third of the weight are half of all, and came first or last, the hash differs from an earlier release's. Existing networks keep theirs.

**Test.** `many_light_founders_do_not_set_the_time_of_genesis`.
