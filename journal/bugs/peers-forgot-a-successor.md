# Restarted peers let a left machine take a vacant seat

**Found by** a fixer of the signing records, who argued that it had no fix. A second reader showed that the peers had heard the successor, and had only forgotten it.

**Cause.** While a seat is vacant, only a later vote by its keys tells a left machine that it was left. Peers kept those in memory.

**Fix.** A node stores the latest vote of each member whose seat is vacant, in `peers.votes`. One vote of each process is enough, so it writes only after a member's new link or a pause in its votes, and at most every third block. A write with every block would cost 500 KB for 150 lattice keys.
This holds before version 5 too. A network whose seats all have ids writes nothing.

**What is left.** The peers that answer may never have heard the successor, or may have lost their disks. That is [the case with no fix](../rollbacks-with-no-trace.md).

**Test.** `a_left_machine_does_not_take_a_vacant_seat_after_its_peers_have_restarted`.

**A first version** gave the write a task of its own. That shifted the simulator's draws, and four stories of attendance, pulls and waits then missed their limits on their one seed. They pass again now that the votes travel with the commit, but they seem to hold only narrowly.

**A test that it made flaky.** `known_limit_a_record_does_not_vouch_for_a_key_that_has_voted_here_and_then_elsewhere` once found the old machine held back. It stops the successor as soon as that may vote, so its peers have usually, but not always, heard no vote. Now they lose their stored votes, which is what the limit takes.
