# The check of a dated retry left some orders and outcomes out

**Found by** a tester of the clients, with retries that had another `created`, over a window later.

- A reference that was rejected or withdrawn was then paid. Its caller had by then paid under a new one, as the manual asks.
- Python's `cancel` gave `CANCELLED` for a payment that was made.
- An opening, and a bound hold, were called `rejected` though the first try had moved money.

**Cause.** The index noted a reference only if its order took effect, and only payments and free holds were checked against it. [The first was our choice](dated-retry-paid-twice.md), but the chain itself refuses such a retry within the window, and the manual calls a rejection final.

**Fix.** The index notes every payment, hold, opening and cancellation, whatever its outcome. Every order with a `created` is checked, but for two. A hold ends only once. And a drafted cancellation has its draft's own time, so it must get through just when that draft would pay again.

**Cost.** A rejected reference cannot be used again with a new time. An index keeps its directory, since at pruned nodes it cannot be read again. So it lacks the rejections that an earlier release has read into it.

**Tests.** `a_rejected_or_withdrawn_payment_and_an_opening_are_not_made_with_another_time` and `test_no_order_is_made_with_another_time_whatever_the_first_outcome`.
