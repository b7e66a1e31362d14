# A node took a rehearsal's signing record for its own

**Found by** a tester of operators' tools.

**How it showed.** A home kept the record of a rehearsal with the same keys. On the real network the node would sign only from the rehearsal's last height on, so a quorum that needed it never began.
If the rehearsal was the shorter chain, the record passed for intact, and a validator that had lost its disk forked the real one.

**Cause.** The record named no network.

**Fix.** Its label names the network of the node that last opened it. Another network's record is refused if it has votes, and is otherwise lost. An earlier release's record has no label, and is not noticed.

**Test.** `another_networks_record_is_refused_if_it_has_votes_and_otherwise_lost`.
