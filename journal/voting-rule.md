# The voting rule

**Problem.** The committee of a height must be known before anyone votes on it, or a change of scheme
can be half applied. Pipelined protocols vote on a block before its parent is final, and need special
cases at each change.

**Choice.** One block is decided at a time, in Simplex-style rounds with three votes: prepare, commit
and skip. A validator never sends both commit and skip in a round, so a commit certificate rules out a
skip certificate, and every later justified proposal carries the same block. There is no lock to
restore after a crash, only the list of what was signed. A commit takes about 160 ms of the 500, so
pipelining would gain nothing, and the idle time can be spent on skipping dead leaders.

**What failed.** The rule showed no fork in an exhaustive model of 4 validators, 3 rounds and one
Byzantine member, built before the product. These drafts of it did fork or halt there:

| Draft | Failure |
|---|---|
| On a timeout, skip only the current round | An earlier round was left with no certificate, so nothing could be justified again |
| Hold certificates in memory | After a power cut, with one node staying down, the height could neither commit nor skip |
| Add up commit votes of different rounds | Fork |
| Fetch only the votes that a bitmap says are missing | A node that held an equivocator's other vote never finished the certificate |

**Details that the implementation added.**

- A node counts its own vote only once it is on disk. Otherwise the vote could leave inside a
  certificate, through sync, before the write.
- A node still sends prepare after it has skipped the round. With 30% down, a prepare certificate
  needs 95% of those who are up, and that certificate lets the next leader propose the same block at
  once. Without the vote, everyone would wait for a timeout.
- A node sends commit even if it already holds the commit certificate, for the same reason, and because
  peers take silence at a height as a sign that it is gone.
