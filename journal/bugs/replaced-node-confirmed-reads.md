# A node whose lease had run out denied a payment

**Found by** a tester who checked a record of clients' requests. The disks of a quorum's active nodes hung, and their standbys took over and committed a payment.
Until it noticed a stall, an old node then answered 404 for that payment, and gave the old balance.

**Cause.** [The barrier](../read-barrier.md) takes the word of any process that votes. Only the thread that renews the lease ended that, and it hung on the disk too.

**Fix.** A node with a signer names a bound on its commits, to its peers or itself, only within 2 s of asking for a renewal that it got. The signer keeps the lease for at least that long. A failed renewal ends this at once.

**Cost.** A node that cannot reach its signer confirms no reads, as it casts no votes.

A signer could at first [end a lease sooner](lease-ended-early.md).

**Test.** `a_node_whose_lease_has_run_out_unnoticed_confirms_no_read`.
