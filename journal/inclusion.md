# Nobody is shut out

**Problem.** Several heuristics trusted counts, costs or complaints that liars control. Blocks kept their pace, so no check failed while
honest validators did not lead and payments did not settle. P7 makes that a promise, and the judge checks it from the chain alone.

| Attack | Before | Rule now | After |
|---|---|---|---|
| 21 of 64 complain of everyone, and relay votes late | Honest validators led 0 of 100 blocks | Nobody limps any more ([broadcast.md](broadcast.md)), and the benched weigh at most half | At least 50 of any 100 |
| Many small batches of unsigned control messages | The cheapest batches took all room for waste | Lanes share that room by weight | A ruling within 2 honest blocks |
| Lanes full of valid bulks | A payment was left out by 99 honest leaders | Batches execute in order of their lane's use for its weight | Within 2 honest blocks |
| Lanes full of rekeys of unknown accounts | A timeout of 11.0 s, against 0.7 s | The median lane of the node's column by weight, and at most 2 s | Under 0.5 s more |
| Junk proposals from a validator that does not lead | 112 MB in three heights, against 1.6 MB | Relays pass on only what the round's leader says | Under twice the usual |
| Forgeries under an account that has rekeyed | Restarted voters declined an honest block | All forget a rekey at one height. A voter that missed blocks counts no bad signature | No block is declined |
| One client floods bulks into blocks of 1 MiB | Another's payments came back `undecided` | A node holds at most half of a block, and a lane's part of that after a full one | Within 7 blocks |

**The numbers.** The aim was three blocks of honest leaders. The count includes a block that is already cut when the item arrives, so two is
usual, and a lane that is late with its cut needs three. These are the waits in 198 trials of 120 blocks, each with liars and no storm before it:

| Honest blocks | Up to 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Transfers | 23,015 | 613 | 98 | 33 | 1 |
| Control messages | 19,380 | 639 | 2 | | |

The longest had been passed to a liar, which costs the three blocks until the entry node offers it again, and its batch then came late. In 3,000
whole seeds a transfer took eight. So three cannot be promised while nodes pass transfers, and the promise is 12, to leave room for rarer seeds.
With half of the weight benched and a third lying, honest validators hold a third of the rest, so the promise is 25 of 100. The fewest in those
trials were 42: a lane that gives its batch to the leader alone can still cost that leader a round, and so its place.

**A control message that waited for 12 blocks.** It had two causes, and mending the first made the seed pass, which nearly hid the second.

- A batch of them lives for two blocks, and the API offers them again every third. The lane was late for the first of the two, and a liar led the second. The lane now
  sends them again when their batch expires. The same for transfers only took the resends in those trials from 27 to 13, and would repeat an overload, so it was left out.
- The leader distrusted that late lane, and needed word of who held its batches. With one tick, that word went only with the cut, and the leader's pace was ahead of
  everyone's. Such nodes now also tell half a block before.

**Relays that invent batches** could make most lanes look full, and a silent leader then cost 3.1 s and not 0.6. Only leaders are told which relayed batches are
real, so a timeout now goes by the node's own column.

**Nodes that run ahead skipped live leaders.** In seed 15019104 on `f29d885c`, honest validators led 20 of 100 blocks. The clocks of the liar and of one honest node ran 5 and 6% fast,
and two others 6 and 8% slow. With blocks of a second, the fast two were over 100 ms ahead, so the others' lanes looked silent to them, and they [took the leader for fallen](pace.md).
They weighed 4 of 11, which loses a round. With that rule off during the trial, honest validators led 67.

The rule saves a timeout in a power cut, so it stays. But a node that sees such a leader vote after all now does without it for 32 blocks. In a story with clocks that are 10% off,
that took the fewest from under 25 to 47. The price is that a power cut within 32 blocks of such a mistake can cost a whole timeout. No other length was tried.

With the fix the seed takes another course and has a short trial, so its passing shows nothing. With the fix turned on only as its trial begins, honest validators led at least 57.

A liar can also hurry one node where all clocks are right, by telling only that one that its blocks were due long ago. One that weighed 3 of 10, and skipped every honest leader's first round,
left honest validators 40 to 49 of 100 before the fix, and 58 to 66 after it. That is three runs each, with other delays and block times, and no test keeps it.

**A second try at three blocks.** A pass is now taken back after one block if its peer's lane has stayed empty, which mends a pass that was lost on its way. A liar that fills its lane with
other transfers still costs three blocks. A leader that waits 35 ms longer after a late block let 33 payments of 1,800 miss their block in place of 46, but took the p99 on thin links from 822 ms to 1,068, so it was left out.

**What is left.** Liars that lead empty blocks make an honest node think that it is unheard, so it hands transfers back. Telling the two
apart takes blocks from a third of the weight, which is too slow for a node that really is unheard. So the client sends again. A node
that kept offering what it has handed back would close this gap.

**Wrong guesses.** A flood of control messages that was sent at the first commit did no harm, because most nodes still held the last
one and had no room. It has to come a moment later. The judge also first blamed leaders for control messages whose authors had changed
keys in the meantime. Two tests passed on the old code. A flood of control messages that is simply too large does not keep keys out, as one that just fills
a leader's room does. And a flood of openings takes no room from payments, only from other openings.
