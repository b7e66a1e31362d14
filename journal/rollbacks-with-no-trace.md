# Which rollbacks and copies no node can notice

Each case has the same form. Two runs give a set of processes the same files and the same messages. In the first run they must vote with no operator, because it is a power cut with intact disks. So they vote in the second too.

## A snapshot of the volume, a clone, or a directory that is moved back

In the first run all machines lose power at height h, and a quorum returns. In the second the volumes are snapshotted at h, the chain goes on, and that quorum is rolled back. Bytes, inodes and birth times are the same, and those who know better are down.

Only state outside the snapshot can tell. A signer on another machine is such state: the node's record and the guard check each other. A counter on a second volume would be rolled back with a virtual machine, and one in a token would cost a write to the token for every vote. Neither can be a default: a node cannot know which path lies outside its snapshots, and a guessed one that a container loses at each start would either prove nothing or halt the chain after a power cut. So neither was built.

A node's archive is outside the snapshot too, so [a start in a halt looks at it](bugs/start-ignored-the-archive.md). That misses a rollback within the epoch that is not uploaded yet, one while the archive is out of reach, and a node whose archive is on the same volume or that has none. A second reader found the proof sound only for a node with no state outside its disk. Acting on an archive's late answer, and a counter outside that an operator sets up, are untried. A later anchor, checkpoint or verified header already kept a node from voting.

Test: `known_limit_a_quorum_that_is_rolled_back_with_no_trace_does_not_fork`.

## A machine that was left in a halt, with its record

In the first run three validators lose power at height h and return. In the second, copies of two are resumed at h while the originals are off, and go on with the fourth. Then those stop, and the three originals return. Nothing has written to their disks, and nobody who knows is up.
A `resume` cannot reach a machine that is off, and cannot tell it from one that is destroyed, for which it must work. Only a write to the old disk helps, and `record send` is that.

Test: `known_limit_machines_that_were_left_in_a_halt_with_their_records_do_not_fork`.

## A left machine at a vacant seat, beside peers that never heard its successor

No block names a process before the seat's first claim, so [peers store a vote of each](bugs/peers-forgot-a-successor.md). If all that have such a vote are down, the others and the left machine have just what a power cut before the move would have left.

## Copies that the file system hides

A backup that is written in place is noticed because the mark gets a new file at each vote. A full disk has no room for one, and a signer goes on there for as long as its record need not grow. That is a choice: stopping it would cost its validator's vote whenever its disk fills. A node stops on a full disk.
With `KEYTURN_TRUST_FILE_SYSTEM`, or a false `record declare-unused`, the operator has overruled the check. All three leave what a snapshot leaves, and share its test.
