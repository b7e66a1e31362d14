# A node could hand its whole backlog back just after a halt

**Found by** a reader who compared the tests with those of release 0.3. One had been changed to accept `undecided` for all that a node took in a halt, since 7 of 12 runs on starved cores gave that.

**Cause.** A node hands a transfer back once five blocks and 2 s have passed without it. The halt used up the 2 s, so five quick blocks were enough, and the peers were still verifying the backlog.

**Fix.** Each offer's wait begins anew with the block that ends a halt, as it does with a full block.

**Cost.** A node that nobody hears after a halt says so up to five blocks later.

**Tests.** `a_halt_does_not_count_toward_handing_back` failed before. `a_stalled_node_takes_transfers_at_once_until_it_is_busy_and_then_takes_nothing` demands every receipt again.
It passed five runs on two busy cores. So did four runs with a release build from before the fix, so only the first test shows the fault.
