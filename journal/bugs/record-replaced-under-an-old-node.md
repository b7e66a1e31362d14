# `key replace` took the signing record from under a node of an earlier release

**Found by** a tester of operators' tools.

**How it showed.** The node voted into a deleted file. At its upgrade it found an empty, intact record, and voted in a stall.

**Cause.** New keys get a new, empty record. Only a node of this release notices that and restarts.

**Fix.** A record that an earlier release wrote is left alone. Its node then begins to vote as it did in that release.

**Test.** `new_keys_leave_the_record_of_an_earlier_release_to_the_node_that_has_it_open`.
