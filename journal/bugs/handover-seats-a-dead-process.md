# A handover gives a seat back to a dead process

**Found by** the simulator, in seed 15063676 on `db35f149`.

**How it showed.** At a handover, an honest node stopped signing and said that another process signs with its keys. There was none, and nothing conflicting was signed.

**Cause.** The validator was rotating one of its two keys, and accepted the next committee in block 26. It was then restored from a backup, so the id in that acceptance was a stranger's to the new process.
That process got the seat by its claim in block 28. It would have accepted again under its own id, but the epoch's last block, 29, had no such notice.
So [the handover](../../docs/specification/seats.md#seats-at-a-handover) gave the seat to the dead process. By rule S7, a process stops once a stranger's id replaces its own.

It takes all of these:

- The handover replaces some of the validator's keys, but not all. A key of an added scheme moves no seat, and replacing all keys ends the stop.
- The validator loses its record after it has accepted, and gets its seat again before the handover.
- Its new acceptance misses the epoch's last block.

The model check had found [the milder case](../seats.md), in which the node is only held back again. That led to the second acceptance.

**What it did.** The node does not vote until it is restarted. If the quorum needs it, the chain halts, against P5. The restarted node is then held back, and also needs `keyturn resume`. Both remedies worked in the simulator.

**Fix.** Which id a handover installs is part of protocol version 5, and stays. Rule S7 binds only the node, and safety does not rest on it. So a holder that loses its seat at a handover now watches for votes and claims again, as after a restart.
It never signs under the dead id unasked. If the quorum needs it before its claim applies, it is held back like any node with a lost record.

**Test.** `a_wiped_validator_votes_after_a_rotation_that_its_new_acceptance_has_missed`.
