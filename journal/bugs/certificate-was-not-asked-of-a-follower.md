# A lost certificate was never asked of a follower that had it

**Found by** a run of all tests, in which `an_audit_waits_while_a_node_mends_what_that_audit_has_found_damaged` failed. It then hung in four of 16 runs at once.

**Cause.** A follower that links while it loads its state claims no block, and says no more unless it is asked. A node that lacks bodies asks its peers what they hold. One that lacked only a certificate did not, and so found no peer that suited.

**Fix.** It asks too, while a guest has claimed no block.

**Wrong guess.** That the follower lacked the certificate and hid the gap. Its file had it.

**Test.** The same, unchanged. It meets the race only in some runs.
