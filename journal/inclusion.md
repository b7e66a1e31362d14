# Nobody is shut out

**Problem.** Several heuristics trusted counts, costs or complaints that liars control. Blocks kept their pace, so no check failed while
honest validators did not lead and payments did not settle. P7 makes that a promise, and the judge checks it from the chain alone.

| Attack | Before | Rule now | After |
|---|---|---|---|
| 21 of 64 complain of everyone, and relay votes late | Honest validators led 0 of 100 blocks | Nobody limps any more ([broadcast.md](broadcast.md)), and the benched weigh at most half | At least 50 of any 100 |
| Many small batches of unsigned control messages | The cheapest batches took all room for waste | Lanes share that room by weight | A ruling within 2 honest blocks |
| Lanes full of valid bulks | A payment was left out by 99 honest leaders | Batches execute in order of their lane's use for its weight | Within 2 honest blocks |
| Lanes full of rekeys of unknown accounts | A timeout of 11.0 s, against 0.7 s | The median lane by weight, and at most 2 s | Under 0.5 s more |
| Junk proposals from a validator that does not lead | 112 MB in three heights, against 1.6 MB | Relays pass on only what the round's leader says | Under twice the usual |
| Forgeries under an account that has rekeyed | Restarted voters declined an honest block | All forget a rekey at one height. A voter that missed blocks counts no bad signature | No block is declined |
| One client floods bulks into blocks of 1 MiB | Another's payments came back `undecided` | A node holds at most half of a block, and a lane's part of that after a full one | Within 7 blocks |

**The numbers.** The aim was three blocks of honest leaders. In 1,000 seeds most trials needed no more, a few needed four or five, and
one needed eight. The promise is 12, to leave room for rarer seeds. With half of the weight benched and a third lying, honest validators
hold a third of the rest, so the promise is 25 of 100. The fewest seen were 50.

**What is left.** Liars that lead empty blocks make an honest node think that it is unheard, so it hands transfers back. Telling the two
apart takes blocks from a third of the weight, which is too slow for a node that really is unheard. So the client sends again. A node
that kept offering what it has handed back would close this gap.

**Wrong guesses.** A flood of control messages that was sent at the first commit did no harm, because most nodes still held the last
one and had no room. It has to come a moment later. The judge also first blamed leaders for control messages whose authors had changed
keys in the meantime.
