# A record vouched for keys that had signed elsewhere

**Found by** a tester of operators' tools, as two forks with no `resume`.

**How it showed.** A third of the weight lost its machines in a halt, and the backups of its keys went onto others that had an intact record:
- The validator's own first machine, whose keys had been replaced since.
- A follower of an earlier release, or a home that such a release's `init` had made. Both have an empty record.

**Cause.** A record named its keys only while it was empty, and only if this release had made it. Otherwise it vouched for any.

**Fix.** An earlier release's empty record counts as an unused copy, as its empty guard already did. And `signing.keys` lists the keys that were made beside a record or guard, or were there while it voted.
If the seat has none of those, the record is lost. That spares a process which has followed the chain into the seat's first height, since nobody can have used the keys before.

**Wrong guesses.**
- The chain alone shows that the keys have changed since the record's last vote. But it shows the same for an intact node that was down over its own rotation, and that one must not need an operator.
- Reading the list once, at the start. A key that was made later, lost, and put back to end a halt would then have held its node back. So the node is told of each change.
- Keeping the list in the record's label. A command cannot write that while the node runs.

**What is left.** The list begins with this release's first vote. The same keys on two machines still leave no trace, and neither does a hybrid seat that keeps one key of the old machine.

**Cost.** A key that was made elsewhere, and is put into a stopped node only after it has taken the seat alone, needs a moving chain or `resume`.

**Tests.** `an_old_record_does_not_vouch_for_a_key_that_was_made_and_used_elsewhere`, `a_record_does_not_vouch_for_keys_that_took_the_seat_while_it_was_away`,
`a_guard_does_not_vouch_for_keys_that_came_after_its_last_vote`, `the_empty_record_of_an_earlier_release_counts_only_at_the_first_block`.
