# Busy lanes and batch timing

This describes release 0.2. [broadcast.md](broadcast.md) has what replaced much of it.

**Problem.** A lane sends its batch to every peer. The busiest entry node takes a fifth of the traffic,
so at 3,000 transfers/s and 150 validators it would push 7.6 MB a block, which is 61 ms of a 1 Gbit/s
link, and ten times that at 30,000. Its own votes queue behind that.

**Method.** No separate machines were to be had, so these runs used 40 validators in network namespaces
on one busy 32-core machine (load average 50 to 130). A user-space relay put 80 ms between four regions,
and a token bucket capped what each validator sent. At 250 Mbit/s, 39 peers cost a link about what 149
cost at 1 Gbit/s. Each row is one run of `bench migration --no-waves` for 40 to 45 s at 3,000 transfers/s;
the default ran twice, and its two runs show the noise. The rival designs are in commit `42ff6c7`.

## The busy entry node

| Design | p99 at 250 Mbit/s, ms | p99 at 100 Mbit/s, ms | Messages a hybrid block |
|---|---|---|---|
| **Spread the excess over other lanes** | 826, 840 | 889, 890 | 119 |
| Erasure-code the batch; each peer relays one shard, and the leader gets it whole | 895 | 947 | 153 |
| Send the batch whole | 921 | 992 | 117 |

Spreading wins, and adds no message for anyone but the busy node. The relay frees that node's link just as
well, but its second hop comes after the cut, on the way to the commit, while spreading does its extra hop
before the cut. The relay also adds a message to every peer for each busy lane. The rival rows ran at a higher
machine load than the default, which may account for part of the gap.

The price of spreading: what was passed to a lane that then dies misses its block. At first it missed two, until the
entry node offered it again; a lane now takes it back as soon as its helper has sent no batch.
A forwarded transfer is also verified once more. The first plan took forwarded transfers unchecked, which
would have let one peer fill every honest lane with forgeries.

## When batches are sent

| Design | p99, ms | Messages a hybrid block | CPU ms a hybrid block |
|---|---|---|---|
| **Once, one network delay and 20 ms before the block is due** | 826, 840 | 119 | 55 |
| Also every 125 ms | 848 | 262 | 74 |
| Once, when the block is due | 1,203 | 114 | 50 |

At this rate sending more often gains nothing, because a transfer waits for the next proposal anyway; at
high rates [it does](throughput.md). Sending late is
worst: the leader waits 50 ms for busy lanes, and what misses that waits a whole block.

## What lying lanes cost

**Problem.** In the simulator, with two lanes of seven that withhold and forge, an honest payment took
over 3 s on one seed in twenty, and up to 5.4 s.

**Cause.** Those seconds were the client's. One simulated payment in thirty is valid for a single block. If
it misses that block it expires, and its client signs again after 3 s. So the figure to lower is how often a
payment misses the next block. Liars raised it in three ways:

- An entry node that was still pulling a withheld batch when the others moved on was too late for the next cut.
- Its pulls went to the lane that had withheld the batch, and to the same holder again.
- After a timeout the leader asked that half of all the weight hold a batch, but it proposes on a quorum of
  skips. If two of those five had not yet said what they held, the block was empty.

Each row is 960 seeds of 30 payments, each made just as a block commits.

| Design | Missed the next block | Seeds with a wait over 3 s | Mean wait, ms |
|---|---|---|---|
| Before | 1,403 | 49 | 572 |
| A held-up node sends its batch at once, and asks likely holders first, each once | 427 | 14 | 542 |
| **Also, half of those that have told the leader suffice, unless the lane is suspect** | 380 | 12 | 542 |
| The same with no liar | 227 | 10 | 502 |

**What is left.** The simulated network holds up one message in a hundred, and a batch that it holds up
misses its leader with or without liars. Only an earlier cut, a leader that waits for every lane, or an extra
batch for a transfer on its last block would help, and each costs a calm network time or messages. The longest
wait under 3 s is 2.4 s. With every payment valid for 30 blocks, the longest of all is 2.2 s, and was 2.6 s before.

**Wrong guess.** Offering a lost transfer again after three blocks, and not two, was not the cause: an expired
transfer gains nothing from being offered again.
