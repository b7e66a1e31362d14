# Lying lanes delayed twice as many payments as in release 0.2

**Found by** a review of [limits that were loosened](../looser-limits.md). With two lanes of seven that withhold and forge, 191 of 7,200 honest payments missed the next block. Release 0.2's rate gives about 96.

**Cause.** Liars make some blocks late. In 0.2 a lane cut for a block only once the one before was decided, and the leader waited for that cut. Now a lane cuts on time, however late the open block is.
After a late block the next leader therefore has every cut already, and proposes at once. What a lane was given after its early cut left only at its own commit, often just too late.

**Fix.** A cut that went ahead empty stays open for one batch: the first transfers that come after it leave at once. The count fell to 111.

**Cost.** At most one more batch from a lane for each late block. A lane whose early cut held transfers gains nothing, so a busy one still loses a block as before.

**What failed.**

| Change | Late payments | Why it was dropped |
|---|---|---|
| No cut ahead of an undecided block, as in 0.2 | 124 | Even a milder form, which gave 135, broke the story in which a node that lags alone still cuts on time |
| The margin of 20 ms on each cut that 0.2 had | 130 | It adds 8 ms to every payment, and broke seven other stories |
| A block after a late one is due 12 or 20 ms later | 154; 165 | The limit is 144 |

**Later.** Under version 6 and with votes on their own connections, the count was 146. In a committee with no relays and light blocks, the cut now stays open for as many batches as a block has ticks, which gave 132.

**Test.** `lying_lanes_delay_as_few_payments_with_other_seeds`, which was expected to fail, and keeps its seeds and its limit.
