# Which rollbacks and copies no node can notice

Each case has the same form. Two runs give a set of processes the same files and the same messages. In the first run they must vote with no operator, because it is a power cut with intact disks. So they vote in the second too.

## A snapshot of the volume, a clone, or a directory that is moved back

In the first run all machines lose power at height h, and a quorum returns. In the second the volumes are snapshotted at h, the chain goes on, and that quorum is rolled back. Bytes, inodes and birth times are the same, and those who know better are down.

Only state outside the snapshot can tell. A signer on another machine is such state: the node's record and the guard check each other. A counter on a second volume would be rolled back with a virtual machine, and one in a token would cost a write to the token for every vote. Both would be options that are off by default, so neither was built.

Test: `known_limit_a_quorum_that_is_rolled_back_with_no_trace_does_not_fork`.
