# Keeping the pace, and leaders that are dead or slow

**Problem.** A block is due every 500 ms, but wall clocks may not matter. Lanes must still agree on the due
time to within about 20 ms, or their batches miss the proposal and wait a whole block.

**Choice.** Each node keeps its own due time and adds 500 ms a block. A leader's draft and proposal say how late they
were sent, so their arrival, less half the round trip, shows the leader's due time. Delays only make a leader look
late. So a node moves earlier at once, and later only when four leaders in a row agree. Following every
observation would slow the chain by the queueing delay at each block.

## Dead and slow leaders

These ran on the 40 validators of [lanes.md](lanes.md), at 250 Mbit/s, one run a row, with the machine at a
load average of 112. The two runs with waves lasted 90 s and drew different seeds and numbers of waves, so
they show a direction and no more. The rival designs are in commit `42ff6c7`.

| Design | p99, ms | Worst ten seconds, ms | Longest gap, ms | Early skips a block |
|---|---|---|---|---|
| **Waves; skip in idle time, and bench** | 1,433 | 1,595 | 903 | 0.09 |
| Waves; skip in idle time alone | 1,728 | 2,200 | 1,369 | 0.15 |
| No waves | 826, 840 | 835, 856 | 579, 591 | 0 |
| No waves; a tenth of the validators propose 200 ms late | 1,001 | 1,045 | 767 | 0 |

Benching stays: each skip is one more vote to every peer, and [leaders.md](leaders.md) counts half as many
with it. A leader that is slow but inside the timeout is never benched, and its delay goes straight into the
p99. Nothing here prevents that; it is bounded by the proposal timeout, twice the usual delay and 170 ms.
[Skipping it](late-blocks.md#a-slow-leader) was tried, and gained nothing.

A leader that loses power between two blocks cost a whole timeout: on 150 machines one such block made nearly half of the
hybrid era's waits over 950 ms. Its batch is overdue 200 ms before its proposal is, so that now skips it, if a tenth of the
lanes have fallen silent with it. One late batch alone is no reason, since with 30% down a skip that only some send costs a round.

## What went wrong

- **The return of a wave hurt as much as its death**, with commit gaps that looked normal. The guess was that
  returning leaders lacked batches. A trace of each node's delay from due time to commit showed zeros instead:
  a node that had caught up believed each block due *after* it had committed, and the gentle correction took five
  blocks to fix that. Its lane, and all that the busiest node spread to it, missed those blocks. It now takes
  the leader's time at once. With 50 validators at 1 Gbit/s, one run each, the p99 went from 1,236 to 915 ms.
- **That fix first took the leader's time in either direction**, after every late block. On a loaded machine
  the leader always looks late, and the pace fell from 1.97 to 1.94 blocks a second. It now only moves earlier.
- **Repeating votes at a fixed time after the due time** turned a slow network into a congested one: 150
  validators short of CPU sent 6.2 MB a hybrid block. A node now repeats itself only once votes have stopped coming.
- **Even then, repeats could feed on themselves.** After three seconds a node repeated every vote of the height each
  second, whatever it heard. With 150 validators on about a sixth of the machine, single heights took 30 to 62 s. The
  period now grows with the number of votes. That run was an accident of other work and was not staged again.
- **A returning node ran early, and timed out on live leaders.** It takes its first round trips from handshakes, which
  are slow when it makes 149 at once, and subtracts half of one from a proposal's arrival. With 150 validators, up to
  ten of a wave skipped a live leader just as the next wave needed their commit votes. A link now pings at once, and
  a node that has caught up takes the leaders' time in either direction for three blocks.
- **One liar could steer everyone.** The first proposal of any round set the pace, and a liar leads some later round of
  most heights. In the simulator, one of seven made 40 blocks take 17.8 s and cause six timeouts. Only a justified
  proposal counts now.
- **Timeouts that grew by a factor** outlasted the outage that had caused them; see [simulator.md](simulator.md).
