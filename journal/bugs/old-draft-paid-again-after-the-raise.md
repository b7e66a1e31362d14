# A draft of release 0.4.1 was paid again after the raise

**Found by** a tester of upgrades. A draft under `Supplier/1001` was submitted over a window after the raise to version 7. `SUPPLIERXXX/1001` was then called absent, and paid again.

**Cause.** Clients took the orders of earlier releases to end one window after a raise. A draft's are long, and live for 512.

**Fix.** `end_of_orders_before` counts 512 windows. After the first of those, the index of old spellings keeps only long orders.

**Cost.** [Claims and reads of the present last that long](../the-names-of-a-payment.md#cost).

**Test.** `an_old_draft_that_settles_long_after_the_raise_is_not_paid_again`.
