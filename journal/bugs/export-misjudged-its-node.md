# An export misjudged a stranded node, and a slow one

**Found by** a tester of operators' tools.

**How it showed.** An audit and an export of a follower that had lost its only link did not say that it might be behind. Over a steady link of 4 Mbit/s, an export called its node unreachable while the answer was arriving.

**Cause.** Only `caught_up` was read, which stays true. Eight bodies had to arrive within one timeout.

**Fix.** A node whose readiness probe says that it is stalled may be behind. The timeout starts again with each 64 KB that arrives.

**Tests.** `a_node_that_has_lost_touch_is_audited_as_one_that_may_be_behind`, `an_export_waits_for_an_answer_that_keeps_coming`.

**Cost.** A node in a halt is now also reported as one that may be behind, which it cannot rule out.
