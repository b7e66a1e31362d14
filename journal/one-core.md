# Lattice accounts on one core

**Problem.** At 3,000 singly signed lattice payments a second, 150 validators of one core were slower than on release 0.3 while a wave was down ([the last run](national-run.md#the-last-run)).

## The question for 150 machines

Seven rules on the way from batches to a prepare vote are new since 0.3. Ten real processes on half a core each show no delay, but they have no relays.
The simulator shows the delay with the seven rules and without them, and two seeds rank them in opposite orders. It has no real scheduler, disk or tunnel.
So: which rule costs the time on real machines, and does this release without it match 0.3?
Relays, columns and the votes that a quorum can spare all follow the committee's size, so that takes 150 machines of one core and a client of eight.
