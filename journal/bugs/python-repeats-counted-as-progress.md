# Three more loops in Python could outlive their timeout

**Found by** reading, after [the same mistake](python-history-missed-the-archive.md) in a draft's history.

**Cause.** Each attempt proves anew the headers for a statement's times, the handovers of a proof file, and those from a checkpoint to the anchor. Each one restarted the timeout, so a node that always failed later kept the call going.

**Fix.** `Node.note_step` restarts it only once for each height or committee in a call.

**Test.** `test_proving_the_same_header_again_does_not_put_off_the_timeout`. The two loops over handovers have none of their own.
