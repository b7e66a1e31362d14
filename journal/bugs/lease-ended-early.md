# A signer ended a lease while its node still counted on it

**Found by** a tester of the ledger, by reading. On real processes, standbys committed a block 0.6 to 1.8 s after a connection closed at the signer's end only, which is within the old node's [term of 2 s](replaced-node-confirmed-reads.md).
No run gave an old read, also with hung disks. Probably the old node had asked for a signature by then, and was waiting for it.

**Cause.** The signer freed the lease as soon as the connection closed, and displaced a stuck node just after renewing it.

**Fix.** A renewal holds for its 2 s, connection or not. Only a start in the same home is served sooner: its record has a vote that no other home was given, and a home is locked.
A node that has called itself stuck for 10 s, and so can be displaced, confirms no reads.

**Weighed and dropped.** Serving the standby at once, but refusing its commits for 2 s. Every quick restart would then begin with failed signatures.

**Cost.** A takeover after a kill or a stop takes as long as after a power cut. With blocks of 1 s, the standby's first came after 2.9 to 3.3 s, where it had taken 1.3 to 1.5 s.
A node that restarts before it has voted at a new height waits for up to 2 s, and restarts once more. A signer of an earlier release still frees the lease at once.

**Tests.** `a_closed_connection_frees_a_renewed_lease_only_for_a_start_in_the_same_home` and `a_term_ends_once_a_stuck_node_can_have_been_displaced`.
