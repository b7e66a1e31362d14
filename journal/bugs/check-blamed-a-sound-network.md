# The fault check blamed a sound network

**Found by** `check/run-all 8101` on a release build. Every rule held on loopback, and all but 18 and 32 on 16 hosts.

**How it showed.** Rule 18 found 2 of 29,110 references never acknowledged. Rule 32 found one 410 for a header, in 6,141 cases.

**Cause.** Both rules were wrong, as a second reader confirmed from the record.
- Five hosts had no power for 70 s. The client drew nodes at random, and each dead host cost it 5 s. All ten timeouts of the two references were at those hosts. The next live node rightly said `expired`.
- Node 7 was wiped, and skipped ahead from its anchor. It gave the 410 after 5.6 s, while its status showed headers from 1820 only, and had all of them 0.6 s later. docs/sync.md allows that.

**Fix.** After 5 s a payment avoids the nodes that the driver has down. A 410 is excused only within a minute of a wipe, if a status shows the lack and the node has not had that header since. A pruning node must also hold every header at the end, which is new.

**What failed.** The first fix was looser than needed. It avoided any node whose last status had failed, which could hide a running node that drops requests. It also excused torn, damaged and old disks, which keep their headers, and asked for no status.

The second reader also found rule 26 looser than its description. It excused a lost record for the whole of an episode with signers, though no node has a standby there. The excuse now begins with the stop in which the node leaves its signer.

**Cost.** A payment older than 5 s is no longer sent to a dead host.

**Test.** check/tests/test_resending.py, and in test_doctored.py the cases of `disks.prunes` and `a_crash_beside_a_signer_loses_a_vote`.
