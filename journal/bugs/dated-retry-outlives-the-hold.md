# A dated retry could outlive the chain's hold

**Found by** the first 200 seeds of [the simulator of paying](../one-way-to-pay.md#the-simulator), two of which paid a bill twice.

**Cause.** The check of [a retry with another time](dated-retry-paid-twice.md) may miss the last quarter of a window, since the chain holds those references. But the order then lived for seven eighths of a window.
So a node that kept the retry back until its last eighth could have it paid, once the hold on the first payment had lapsed.

**Fix.** A dated account's order lives for three quarters of a window from its check. Python's check misses nothing, so it is unchanged.

**Test.** `no_bill_is_paid_twice_and_each_result_is_true`, with the planted bug `dated-retry-outlives-the-hold`.
