# One credit in place of two windows and the resends

**Problem.** On 150 machines with 29% of the weight down, 12,000 lattice payments a second waited 6 s, and 24 s at the busiest entry node. The chain carried the whole rate, and the median machine was half idle.
Three rules each judged the load by themselves: admission's window, the lane's window on its links, and the sending again of whatever had no outcome after three blocks.

The windows stayed behind the switch `credit = false` until ffb91da8, the last commit that has them.

## Why the busiest node starved

A lane's batch held its part of half a block: 65 lattice payments with 150 validators and blocks of 64 MiB, or 260 a second. The busiest node got 2,400, so it lived on passing. Blocks took about a second, and these rules then stopped that. We found them by reading.

1. A lane passed nothing after a block that took two block times.
2. Any queue at a tick, while a block was 500 ms overdue, halved the lane's window and stopped its passes. With 29% down, the queues of seven peers were enough.
3. What had been passed and had no outcome after three blocks could go only in the node's own lane, and its carrier got no more for 64 blocks.
4. After five blocks admission handed the payments back, and the client sent them again.

The stories in `credit.rs` show the first rule's effect with 48 validators, relays, and blocks that take 1.2 s. With the windows, some of a busy node's payments wait over six blocks or get no outcome. With credit none waits over three.
The other three rules were not switched off one at a time, and none of this has been run on machines.

## The design

| Part | Rule |
|---|---|
| The credit | What blocks have taken from this node in 1.5 s, in bytes and in work. It is at least its weight's share of what they took from all. Late blocks stretch that time to 2 s, or to three times what an empty block takes |
| While no payment waits longer | Half as much again, and what is spare in the network. That ends with a late payment or a halt, and returns once the credit has not been used up for 1.5 s |
| Refusing | Only admission refuses, by the credit, before it verifies |
| Sending | A transfer is in one place: in line, in a batch of this lane, or passed to one peer. It gets back in line, before newer ones, only when that batch or pass is dead |
| Passing | To the near peer with the quietest lane. With relays it never stops for lateness. The node finds its transfers in that peer's batches, which needs no message, and so works beside release 0.4.1 |
| A carrier with no room | It declines at once and before verifying. The payment's entry node has paid for it, so only the carrier's own links and limits count |
| Liars | A pass lives at most a block longer than a batch. Of what peers have lost, the oldest stays in the node's own lane |
| Repeats | A batch that has missed a block is named to the coming leaders, and sent once to one that asks. A leader of 0.4.1 gets the bytes once, unless its link has carried them |
| Batches | One may hold twice as much as before, which 0.4.1 also takes |

**It is not quite one number.** A lane on sound links sends all that it holds. But only blocks show what thin links carry, so a ceiling remains, which halves when links have held up a block or lost a batch. It now needs a queue that has lasted 250 ms, and it lowers the credit too.

## Figures

These are single runs of `keyturn-lab predict`. "Held" is the time from when the answering node took a payment until it had stored the block.

| `overload --validators 6 --accounts lattice --rate 12000 --seconds 28` | Receipts a second | Held: median; p99, s | Normal after, s |
|---|---|---|---|
| On one connection: windows | 5,174 | 1.7; 4.7 | 6 |
| Credit | 4,748 | 1.6; 3.5 | 5 |
| Credit, with no stretch to 2 s | 4,571 | 1.4; 3.1 | 5 |
| Credit, with nothing on top but what is spare | 4,922 | 1.8; 3.3 | 6 |
| Credit, with batches of the old size | 4,611 | 1.9; 3.3 | 6 |
| With votes on their own connections, and the new client: windows | 5,022 | 1.1; 4.3 | 3 |
| Credit | 5,184 | 1.8; 3.2 | 5 |

One run's rate differs from the next by about 7%, so only the shorter tail stands out. **It is still over the 2.5 s that we aim at.**

On one connection and with the old client, credit did not help a network that was simply overloaded. `power-cut --accounts lattice --rate 12000 --cores 4` with 48 validators had a p99 of 12.4 s with the windows and 14.3 s with credit,
though clients resent 40,000 times in place of 155,000. Votes waited behind batches for up to 2 s there, and the client's own waits were most of the rest.

**At 150 validators the simulator does not favour credit either,** with vote connections and the new client. This is `power-cut --accounts lattice --rate 10000 --cores 4 --seconds 10`, one run each.

| | The longest gap, s | Resent by clients | Held: p99, s | Wait: p99, s |
|---|---|---|---|---|
| Windows | 2.9 | 26,372 | 4.1 | 5.9 |
| Credit | 3.8 | 18,123 | 6.2 | 6.7 |
| Credit, with batches of the old size | 3.7 | 20,378 | 6.1 | 6.6 |

One block makes these waits. Its leader died in the power cut, and was skipped only after 2.4 s, since that timeout grows with the batches that wait. In the backlog that followed, live carriers were over two blocks late with some
passes, and 240 passes counted as lost. What was lost twice then waited for six more blocks in its own lane. Neither the lanes' ceilings nor expired batches played a part.

Three changes followed, and were measured only together. A leader that fell with many lanes gets at most a second for the waiting batches. What was lost twice may be passed again. And a live carrier has one block more.
The same run then had a gap of 2.4 s, 22,629 resends, and a p99 of 5.4 s held and 6.2 s in all. The first change also serves the windows, which were not run again. **So credit has yet to beat them here.**

## What failed, and wrong guesses

- **A credit for a fixed time.** With blocks that took 1.2 s at any load, a node refused 800 payments a second on an idle network: its payments waited over 2 s with no queue, so each wait shrank the credit. Hence the time of an empty block.
  Only light blocks may raise that, or each slow block would allow a slower one.
- **The same stretch for the links' ceiling.** On a thin link every block is light and slow, and the lane came to have 18 MB under way. A block then took 13 s.
- **Passing a whole share to each peer in a small committee.** It filled the one thin link that the quorum needed, for 32 s. With no relays, a lane keeps the old quota, and passes nothing after a stall.
- **Waiting for a dead carrier's batch to expire.** A dead lane cannot vouch for it, so payments lost two blocks. A pass is now dead if its peer has neither cut nor voted.
- **Naming a batch only to leaders that it was not written to.** A leader may have dropped it. Beside lossy links, 11 of 16 seeds met the limit of their story, against 13 with the old resends and 13 with the name sent to all. The cause is probably that any later packet speeds up TCP's repair.
- **Two changes came before, with no switch.** A batch on its last try went to up to three leaders at every tick, and now crosses each link once. And a node could hold only half a block's bytes, so one block took it all and the next was empty. It may now hold what a block answers on top.

## A far lane on a thin link

Credit was worse than the windows here. One lane of four is 300 ms away on 10 Mbit/s, and takes 160 lattice payments a second for 3 s, and then 40. The figure is what settles from 15 to 45 s, over 128 seeds.

| | Seeds under 38 a second | The worst | The median |
|---|---|---|---|
| Windows | 0 | 40.0 | 45.0 |
| Credit | 6: 15, 42, 47, 48, 97 and 107 | 31.1 | 42.3 |
| With [the cliff's changes](cliff.md) | 3: 48, 97 and 107 | 31.1 | 40.3 |
| And halving all that was under way | 0 | 40.0 | 40.7 |

Blocks came to repeat a pattern of three, such as 26, 28 and 2 payments, so we looked for a fixed point of the credit. There was none: that pattern is the leaders' turns, and a trace of seed 97 shows it at the full rate too.

After a loss, the ceiling became half of what had arrived or was still under way, which left out what had just expired. A block that held nothing of the lane so cut the ceiling from 2.7 MB to 75 KB, and that took 16 blocks to mend.
It now counts what has expired. The median fell before that change, probably since less of the burst is still left at 15 s.

**That did not remove the whole fault.** Once later changes to the cycle had moved the draws, seed 21 settled 37.4 a second, as the only one of 66 under 38. [The cause](one-budget.md#the-far-lane) was found later.
