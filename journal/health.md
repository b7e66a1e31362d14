# One measure of health

This describes release 0.2. [broadcast.md](broadcast.md) has what replaced much of it.

**Problem.** With 29% of the weight on thin, lossy links, the p99 wait was 1.9 to 3.0 s in every ten seconds, though the
healthy weight was a quorum. A limping validator still led rounds, still sent its batch to 149 peers over its thin link,
and was still asked for pulls. Each of the three had a rule of its own, and a validator that is slow but alive passed them all.

**Later.** A holder blamed a lane only if a third of the weight asked it for one batch. Pulls spread over the holders, so in 1 to 3 of 48 seeds a leader named a withholding lane a second time. It now counts a lane's askers over six blocks.

## Options

| Option | Result |
|---|---|
| Separate rules for leaders, lanes and pulls (release 0.1) | p99 by ten seconds on 150 machines: 2,990, 2,314, 1,850, 2,235, 2,272 ms |
| Each node skips the leaders that it finds slow | Not built. A skip that only some send costs a round, and the nodes in a limping region would disagree with the rest |
| A reputation on the chain, from the signers of certificates | Not built. It needs a new rule, and a leader could then push rivals out by its choice of signers |
| **Peers complain, and a validator declares itself limping** | 2,089 and 2,515 ms while it was found out, then 1,260, 1,335, 1,060 (`c458e5d`, the same machines) |

A validator is *slow* at a node if its vote trailed the quorum's at three of the last four heights. That node then neither pulls
from it nor lends to it, which needs no agreement, and it sends it a complaint. With complaints from a third of the weight, at least one
is honest, and the validator declares that it is *limping*. All skip its rounds from the same height on, and it lends all its
transfers to other lanes. It can give up only its own turns, so nobody has to check the declaration. A faulty validator that
does not declare is no worse than before.

The stories are in `crates/lab/tests/sim/health.rs`. The figures are in [The record of 0.4](figures-of-0.4.md#figures-of-earlier-releases).

## What failed

- **Limping nodes lent everything to one carrier.** The choice of carrier is stable for 64 blocks, so that leaders know whom to wait
  for. Under load many nodes limp, and the allowance of that one lane stranded their transfers. 10,000 transfers/s had a p99 of
  12.9 s, where release 0.1 had 1.5, while every block was on time. Lenders now take carriers in turn, and leave out full ones (`027dd97`).
- **Taking back a loan from a carrier that was only late** made copies, which made it later. Under a heavy load a loan is now taken
  back only from a carrier that has stopped voting.
- **Skipping a leader early when many lanes fall silent** fired under load, with nobody down. The deadline now grows with the measured time
  to a proposal.
- **Distrusting limping lanes in small committees** cost more than it gained. In the story of lying lanes, 24 of 1,800 transfers were late before, 37
  with it, and 28 without. Below 32 validators a limping one keeps its lane.

## How late is late

A vote is late once it trails the quorum's by a part of the time that preparing takes. With a quarter, healthy machines on busy hosts are now and
then taken to limp. More patience ends that, and makes a real fault hurt for longer. On 150 machines, one or two runs a row:

| Part | Leaders skipped for nothing | Calm p99, ms | Worst second's p99 as thin links begin, ms | Ten seconds later, ms |
|---|---|---|---|---|
| **A quarter** | 6 to 14 in 100 | 882 to 913 | 2,007 | 1,042 to 1,093 |
| Two fifths | None | 869 to 886 | 3,441 | 942 to 1,028 |
| Three fifths | None | 835 to 880 | 4,364 | 939 to 1,086 |

The last two rows also flushed earlier. Up to 40 ms of the calm wait was not worth two seconds more at each fault.

## What is left

- The first seconds of a fault are as bad as before. It takes three late votes, the complaints and two blocks of notice.
- Lateness does not tell a bad machine from a busy one. Near saturation, 40 of 150 healthy validators declared themselves limping, and the
  others carried their share.
