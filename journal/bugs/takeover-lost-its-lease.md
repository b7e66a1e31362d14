# A node and its standby restarted each other for ever

**Found by** a tester of operators' tools, with slow disks.

**How it showed.** After one plain restart, both nodes logged "taking over" in turn, 146 times in a minute, and no block committed. With a signer whose syncs took 0.6 s, one node did so alone.

**Cause.** A node restarts to take over, and the restart closed its connection, which freed the lease for the other. And a start waited only 1 s for the signer, which had two syncs to make. A node that missed that answer had to restart again.

**Fix.** The signer keeps the lease for a process that must restart, and the new process names the old one, through its environment. It has 4 s for the restart and 4 s for its start, and that doubles whenever it runs out.
A start waits 10 s for its answer, also from an older signer.

**Tests.** `the_lease_outlasts_the_restart_that_it_causes`, `each_start_that_takes_too_long_doubles_the_time_for_the_next`, `a_start_waits_for_a_slow_signer_and_speaks_the_first_protocol_to_an_old_one`.

**Cost.** If a standby dies during its restart, the other node waits 4 s. Two nodes can still unseat each other until their signer is upgraded too.

**What lost.** To keep the process's id across the restart. An older signer would answer that nothing has changed, and never send the guard's votes.
