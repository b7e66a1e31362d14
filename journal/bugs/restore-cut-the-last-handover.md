# `restore` cut off the only copy of a handover before it wrote it again

**Found by** a developer, who read the code.

**How it showed.** The last frame in `handovers/` had a damaged head, and the archive ended before that handover. With the file as a kill between the cut and the write leaves it, no later `restore` could mend the node.

**Cause.** A short tail was copied aside only if it had a whole frame. `restore` also uses a frame whose head is damaged.

**Fix.** A store that is opened for mending first copies such a tail of its handovers to a `*.damaged` file, where a later `restore` finds it.

**Cost.** One small file.

**Test.** `a_last_handover_with_a_damaged_head_survives_a_kill_before_it_is_written_again`.
