# A deadline rests on one time

**Problem.** A gateway signed a credit transfer's deadline by its own clock, and the chain judged it by a leader's. Either could be over the transfer's 7 s off, and a rejection is final.
Testers showed it with [one fast validator](bugs/one-fast-leader-rejected-transfers.md) and with [a slow and a fast gateway](bugs/gateways-clock-decided-outcomes.md).

**Decision.** An honest leader stays within 1 s above the common time. A gateway goes by the later of its clock and the chain's, and refuses if they are far apart.
The first options below were weighed on paper, and only the chosen ones were built.

## The leader

| Option | Why not, or why |
|---|---|
| Have voters allow 2 s | They would refuse the leaders of release 0.5.0 |
| Propose the common time itself | While a node hears few clocks, liars can hold the median up to 10 s ahead of right ones |
| **Propose at most 1 s above it** | Taken. It only lowers a proposal, within the range that voters already take. A slow leader just keeps its parent's time |

A delayed message makes a clock look slow, so after a stall all leaders could have lagged by up to 10 s for half a minute. That is why a clock that looks over 1 s slow is now asked for again.
The bound is the upper median of a quorum's clocks, and it outlasts lost links. [The bug's file](bugs/one-fast-leader-rejected-transfers.md#what-a-second-tester-found) says why.

## The gateway

A block's time, plus the monotonic time since the gateway saw it, is never later than the chain's present. That holds in a halt too.

| Option | Why not, or why |
|---|---|
| The later of both, alone | A fast gateway still pays early |
| The chain's time alone | A late node makes it lag, and the gateway would sign deadlines that have passed, with a right clock |
| Refuse if the clock is ahead of the newest block | Every halt and every busy second would look like a wrong clock |
| **The later of both, and refuse beyond a bound** | Taken. The clock may lead the best of 16 blocks by 3 s and a block's time. It may trail the newest by 30 s, which is more than a lying leader can cause |

Beyond 30 s the gateway cannot tell its slow clock from a chain that has run ahead, in which a payment would leave a day early. So it refuses there too. Plain payments have no date to judge, and go on.
