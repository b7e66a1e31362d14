# Short halts used up the hold of a long one

**Found by** a tester of [the fix for held payments](time-stopped-payments.md). After two halts of a minute and one of a day, four blocks apart, a payment was dated 23.8 hours early.

**Cause.** Each halt leaves a few blocks that do nothing for the time, until the median of the clocks has turned. They added up across halts. The ninth made the node tolerate the whole lag, also the day that it had not tried to make up.

**Fix.** The count starts anew when the lag is over twice the longest that those blocks tried to make up. A lag can double only about 18 times before it is too long to be made up.

**What lost.** On paper, a new count after every stall: payments would stop for good if every third block were slow.

**Cost.** A spell of slow blocks can hold payments for a few blocks more.

**Since then.** Several halts just after a long one still used up the count, so [the count is gone](holds-gave-up.md).

**Test.** `short_halts_do_not_use_up_the_hold_of_a_long_one`.
