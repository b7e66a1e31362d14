# `status` counted a stopped validator as voting

**Found by** a tester of the operator's manual. A script restored validators from backups one at a time, each once `status` showed nobody missing. The first answer after a stop still showed nobody, so the script went on, and the chain halted until an operator resumed it.

**Cause.** The roll call was taken only at each block and every 500 ms. A goodbye or a closed link changed nothing until then.

**Fix.** The roll call looks again at a validator as soon as its link closes, or it says whether it votes. Only that entry changes. Taking the whole call anew would have let a peer set the pace of this node's pings.

**What failed.** The first try changed the replica's `Status`, which admission and takeovers also read. That woke admission at other times, shifted the simulator's random draws, and failed three stories with fixed seeds. Now only what operators are shown changes.

**Cost.** None. A node that freezes or loses power closes no link, and is still missed only after some blocks. So the checklist now says to ask the restarted node.

**Test.** `a_validator_that_is_stopped_or_killed_is_missed_at_once`.
