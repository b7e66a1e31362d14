# In a lasting overload, a client's oldest payments waited until it ended

**Found by** [the national run](../national-run.md), whose p99 was 146 s beside a median of 2 s.

**Cause.** New transfers pass the client's backlog, which is right after a halt. In an overload they took all the room that each block freed.

**Fix.** Once a backlog has lasted through 10 s of blocks, new transfers queue behind it.

**Cost.** New payments then wait as long as old ones, also after a halt whose backlog takes longer than that. Only a model of one node has tried this, and no large network.

**Test.** `in_a_lasting_overload_new_transfers_do_not_starve_old_ones`.
