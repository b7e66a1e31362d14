# In a long halt, all validators move to standbys that do not know each other

**Found by** a tester of the fixes for the signer. A halt lasted 12 s longer with every process up, and then ended by itself. Release 194854a went on after 0.5 s.

**Cause.** A node that is stuck gives its signer to its standby, also when the whole chain is stuck. Each standby named only the first nodes as peers.

**Open.** No fix has been tried. An idea: give way only to a standby that has links which the active node lacks. The rule stays meanwhile, since the halts that it ends had no end.

**Test,** expected to fail: `turns-strand-the-standbys` in `known_issues/`.
