# Who votes last in a heavy wave

**Problem.** In [the national run](national-run.md) the network fell behind while 29% of the weight was down, on cores that were half idle. Nobody knew whose vote the quorum waited for.

**Decision.** Nothing that this entry tried is in the product. With the fix to the links' ration and the fair order of verifying ([capacity](capacity.md)), 150 machines kept up through a wave, and no switch below bettered that.
**That was not a cure:** [the whole run](national-run.md#the-third-run) then collapsed on the same machines, and no switch was tried against its backlog.
What stays is the means to see: the node's timeline names the last link and the last voter, and `predict --blocks` the voter that made each quorum.

## The roofline

These are calculated, for 12,000 payments a second of 3.4 KB, and 106 live validators.

| | Need | Limit |
|---|---|---|
| Each downlink, and the mean uplink | 330 Mbit/s | 36,000 payments a second |
| The uplink of a relay with 16 subscribers, where 6 are its share | 750 Mbit/s, and its own lane | About 15,000 a second |
| Cores, at the measured 186 µs a payment | 2.2 of four | About 12,000 a second on a host that withholds 1.8 |

A quorum can then spare about six validators. So the seventh slowest sets the pace, and so does any one relay with more than six subscribers.

## In the simulator

`keyturn-lab predict power-cut --cores 4 --rate 12000 --accounts lattice --seconds 9 --crowded 10 --blocks` collapses as the machines did: 1.0 blocks and about 7,500 payments a second.
In four of its later blocks a quorum had *signed* prepare after 240 to 510 ms, and the median validator had those votes only after 530 to 660.
A traced relay served 11 to 16 subscribers, and was given 77 MB in one half second, after 8 MB in the one before. A late block answers many clients at once, they all send, and the next block's votes queue behind that.

That run charges the tunnel to the consensus thread, which is too harsh with four cores. The trials moved it to other threads, and dealt relays as for heavy blocks from the start.
Each row is one run of 7 s with one seed, cut off a second later, and the power cut comes after 1.2 s. A block holds 5,000 to 15,000 payments, so only the last row stands out.
The switches are in the commit "Try remedies for heavy waves behind switches".

| Change | Unanswered, of 84,000 | Resent | Blocks a second |
|---|---|---|---|
| None | 17,033 | 40,713 | 1.14 |
| Relays are dealt anew every three blocks | 24,597 | 92,897 | 1.14 |
| *Paced lanes*: after a late block a lane sends at most 1.5 times its recent rate, and admission lets late blocks stretch its wait twice as far | 13,833 | 36,895 | 1.14 |
| Paced lanes, and the new deals | 23,518 | 92,226 | 1.14 |
| Paced lanes, and *paced links*: votes overtake batches on the uplink, as with `uplink_mbit_s` | 15,426 | 45,955 | 1.43 |
| Those two, and the new deals | 23,302 | 48,100 | 1.43 |
| A *wide window*: admission holds twice as much, with that stretch | 27,491 | 11,709 | 1.00 |
| A wide window and paced links | 23,419 | 20,987 | 1.00 |
| A wide window and paced lanes | 16,274 | 19,450 | 1.00 |
| A wide window, paced lanes and paced links | 3,716 | 14,362 | 1.43 |

With 40 validators and the harsher tunnel, the p99 was 7.7 s. It was 9.0 s if relays were judged slow against half of the weight and not the quorum, and 14.2 s with no relays at all, since a busy lane then writes to everyone.

## On 150 machines of four cores

One wave stayed down for 100 s, and the switches changed every 20 s. The figures are one client's p99 of each two seconds.

| Arm | p99, s |
|---|---|
| No switch | 1.25 to 1.38 |
| A wide window, paced lanes and paced links | 1.2 to 1.6 |
| Paced lanes and paced links | 1.1 to 1.9 |
| A wide window and paced lanes, with the wave's start | 1.3 to 2.1 |

Every arm carried 12,000 a second. The voter that made the quorum had its batches after 160 to 220 ms, and signed after 260 to 290, where the median validator signed after 130 to 210.
No validator was that voter in more than three blocks of thirty, but most of the frequent ones lost one to two cores to their hosts. **So the p99 of 1.0 s is missed for want of cores on the slowest tenth of the hosts.**

## Wrong guesses

- **That the simulator had reproduced the collapse.** It had the same figures, but it has no ration on its links, and so cannot show the stall that was then fixed. The hosts were new too, so the runs do not prove that stall to be the whole cause.
  The convoy may be real once clients have a backlog. No arm on the machines had one.
- **That admission's window was the cap.** Doubled by itself, it only made blocks larger and later.
- **That half of the bytes were repeats.** A run that is cut off counts what is still on its way. In a whole run it was a ninth.
- **That pacing the uplink is free.** On machines of one core at 3,000 a second, the p99 was 3.75 s with it in a run of three waves, and 2.56 s without it in a run of one.

## Not tried

A slow voter could leave out the signatures of a block that over half of the weight has prepared. That switch was written and never run. Half of the weight could then commit a forged payment, where it now takes two thirds.
