# An audit called a certificate `missing` that its node was about to fetch

**Found by** a tester of operators' tools, with one flipped bit in an old certificate. The audit passed a moment later.

**Cause.** A read that did not find a certificate only had the upkeep look into that file later. Until then the status showed no gap, and [an audit waits only for gaps](audit-did-not-wait-for-its-node.md).

**Fix.** The read surveys the epoch itself, whose file it has just opened.

**Cost.** None that was measured.

**Test.** `a_certificate_that_a_read_does_not_find_is_missing_at_once`.
