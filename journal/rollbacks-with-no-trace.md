# Which rollbacks and copies no node can notice

Each case has the same form. Two runs give a set of processes the same files and the same messages. In the first run they must vote with no operator, because it is a power cut with intact disks. So they vote in the second too.

## A snapshot of the volume, a clone, or a directory that is moved back

In the first run all machines lose power at height h, and a quorum returns. In the second the volumes are snapshotted at h, the chain goes on, and that quorum is rolled back. Bytes, inodes and birth times are the same, and those who know better are down.

The proof holds for a node whose state is all inside the snapshot, as it is by default. So only state outside can tell, and only if it is in reach and was written after the snapshot.

| State outside | What it catches | What it misses |
|---|---|---|
| A signer on another machine | Every rollback of the node, since its guard stores each vote before that leaves. The node's record likewise catches a rollback of the signer | A rollback of both |
| The node's archive | A rollback by two blocks or more below its end. [A start in a halt looks at it](bugs/start-ignored-the-archive.md), and a later answer counts until the node has its seat | The epoch that is not uploaded yet, an archive in the same snapshot, and an archive that is out of reach until other blocks have committed |
| A later anchor, checkpoint or verified header | All below it | All above it |

A counter on a second volume or in a token would be a weaker guard: it needs a write for every vote too, and holds less. So an operator who can set up a place outside the snapshots runs a signer there, and we built no counter.
Nor can either be a default. A node cannot know which path lies outside its snapshots, and a guessed one that a container loses at each start would either prove nothing or halt the chain after a power cut.

The gap of an archive that is out of reach has the same proof. In the first run the power cut has hit the archive too, and it does not return. The nodes must vote after some time, so they do in the second.

Test: `known_limit_a_quorum_that_is_rolled_back_with_no_trace_does_not_fork`.

## A machine that was left in a halt, with its record

In the first run three validators lose power at height h and return. In the second, copies of two are resumed at h while the originals are off, and go on with the fourth. Then those stop, and the three originals return. Nothing has written to their disks, and nobody who knows is up.
A `resume` cannot reach a machine that is off, and cannot tell it from one that is destroyed, for which it must work. Only a write to the old disk helps, and `record send` is that.
The proof again leaves out state outside that disk. A left machine that shares a signer or an archive with its successor is stopped by it, as in the table above.

Test: `known_limit_machines_that_were_left_in_a_halt_with_their_records_do_not_fork`.

## A left machine at a vacant seat, beside peers that never heard its successor

No block names a process before the seat's first claim, so [peers store a vote of each](bugs/peers-forgot-a-successor.md). If all that have such a vote are down, the others and the left machine have just what a power cut before the move would have left.

## Copies that the file system hides

A backup that is written in place is noticed because the mark gets a new file at each vote. A full disk has no room for one, and a signer goes on there for as long as its record need not grow. That is a choice: stopping it would cost its validator's vote whenever its disk fills. A node stops on a full disk.
With `KEYTURN_TRUST_FILE_SYSTEM`, or a false `record declare-unused`, the operator has overruled the check. All three leave what a snapshot leaves, and share its test.
