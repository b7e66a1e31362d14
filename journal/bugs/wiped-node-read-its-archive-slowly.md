# A wiped node read its archive at three epochs a second

**Found by** `check/run-all 8102`, which waited 60 s in vain for a wiped node's `archived` to leave 0.

**Cause.** A node that has lost `archive.roots` must read every epoch, since it trusts no index that the store gives it. A plain restart reads none. It read them one by one, in over twenty requests in a row each.
Ten of those only claimed the archive. So small epochs waited on the store's round trips, far below `sync_mbit_s`.

**Fix.** The node reads up to eight epochs of which it holds no body at once, between two claims. It does so only while the last ones were under 32 MB each and needed no mending,
so large epochs hold up no upload for longer than before, and a copy in `mend_from` gets no lasting load. The reading before a pruning is as it was.

With 120 epochs, 100 of them pruned, and MinIO behind a delay of 15 ms on a busy machine, one run each took 72 s and 2,740 requests before, and 19 s and 1,765 after.
Taking `archived` from the store's listing would be quicker still, but it would then claim what nobody has checked.

**Cost.** Up to eight epochs' buffers and temporary files during that reading.

**Test.** `a_node_that_has_lost_its_roots_reads_small_epochs_side_by_side`.
