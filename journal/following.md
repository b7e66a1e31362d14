# Voting by others' verdicts

**Problem.** With 30% down, a quorum needs nearly every live validator, so a block waits for the slowest. *Following* would let a late validator prepare a block that over 60% of the weight has prepared, without its batches or their signatures.
In a bare prototype that made no clear difference at 12,000 lattice payments a second, shortened the time to the commit at 18,000, and cut one starved voter's p99 from 15 s to 1.2 s.

**Its price.** 60% of the weight, or a bug that they share, could commit an invalid block, where that now takes two thirds. Fewer honest disks would hold a block. So it could only be a parameter of version 7 that is off by default.

**We did not build it.** These figures are from [the runs on 150 machines](where-the-time-goes.md), while a wave is down.

| Load | The median node sends prepare; commit, ms after due | Beyond the wire's 40 ms |
|---|---|---|
| 12,000 singly, four cores | 135; 207 | 32 |
| 65,000 through gateways | 91; 164 | 33 |
| 200,000 in bulks | 96; 172 | 36 |
| 18,000 singly (f36c8013) | 308; 523 | 175 |
| Lattice accounts on one core (f36c8013) | 122; 197 | 35 |

The last column is the most that following could gain, and it would add a hop for those who follow. At the targets' rates that is about 35 ms of a p99 over a second, and their worst ten seconds have other causes.
It would help at 18,000 a second, and probably on one core whose hosts withhold a tenth, where blocks were decided after 700 ms. No default could use it there, since it weakens a guarantee.
