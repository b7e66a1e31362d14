# Serving history beside a thin line

**Problem.** On 0.4.1, a wave that returned beside a thin line stopped blocks for almost 4 s, since the quorum needed the region behind that line. A link sends history only when it has nothing else, but that does not help the other links of the line.
TCP fills the line's queue, and their votes and batches wait in it.

| Option | Why not, or why |
|---|---|
| A lower `sync_mbit_s` | No node knows the rate of a line that it shares |
| Pace whole answers by the round trips that the links measure | Those come up to 32 s apart, and one piece of 2 MiB fills a line of 12 Mbit/s for 1.4 s |
| Read the kernel's round trip | No library here offers it without unsafe code, and it is Linux's alone |
| Ping at each tick while history waits, and cut its rate while pongs are late | Built, and not shown to gain. It needs no new message |
| **Ask near peers first** | Taken. A far peer counts as twelve round trips slower, so with eight near peers that have room, no body crosses a line |

## Yielding

The commit 72471f94 has it, and c1a62954 took it out again. Its rate starts at 64 KiB a tick and doubles. Two pongs in a row that are over 25 ms late cut it by up to half, and from then on it grows by an eighth. It never falls below 1.3 Mbit/s, so a queue that others keep full starves nobody.

**It needed a second change.** Answers now wait on their links, and the links of a node close when they hold about 80 MB in all. So the server reads a peer's next answer only once the earlier ones have nearly left.

`keyturn-lab bench migration --validators 8 --seconds 75 --rate 4000 --bulk 16 --accounts 10000 --scenario thin-line --line-mbit 12 --round-trip-ms 80 --migrate-at 1`. The three builds ran side by side on a very busy machine, with the seeds 1, 2 and 1.
The third runs shared their cores with builds. The build that yields also has vote links.

| | 0.4.1 | Near peers, and packed | And yielding |
|---|---|---|---|
| The p99 while the wave is down, in s | 1.2, 1.0, 1.9 | 1.8, 1.7, 2.4 | 1.5, 1.6, 1.9 |
| While it returns | 4.7, 3.1, 11.1 | 1.8, 3.5, 7.7 | 3.1, 2.7, 8.8 |
| The longest gap between blocks | 2.4, 2.3, 3.4 | 1.1, 2.6, 4.0 | 1.5, 1.8, 3.6 |
| Until the wave is back | 8.7, 11.6, 24.4 | 7.8, 8.6, 22.2 | 10.6, 11.8, 13.3 |

**No build keeps a return within 1.2 times the p99.** Yielding is no better than the noise, and the cause was not traced. The returning validators' batches and pulls cross the same line, and do not yield.

**Against it.** The simulators' links would not yield. Thirty links at the least rate still take 40 Mbit/s of a line. A returning node whose processor is so busy that its pongs are late gets its history more slowly.

## With the rebuilt path

`keyturn-lab bench migration --validators 8 --seconds 45 --scenario thin-line --line-mbit 15 --accounts 2000 --round-trip-ms 80`. Each cell lists single runs with seeds from 1 to 4, mostly two or three side by side.
Release 0.4.1 had stopped blocks for 3.3 s here, with a p99 of 4.2 times that while the wave was down. It was not run again.

| | The p99 while it returns, over that while it is down | The longest gap, s | Packets that were dropped | Until the wave is back, s |
|---|---|---|---|---|
| f36c8013, on quiet cores | 1.16, 1.00, 0.99, 1.01 | 0.6 to 0.9 | 0 | 1.1 to 1.3 |
| fbf9ce82, whose starts took four times as long | 3.92, 3.45 | 2.3, 1.8 | 249, 223 | 6.4, 6.5 |
| 6d982f02 as a development build, on busy cores | 3.76, 0.87 | 3.3, 0.8 | 2,364, 808 | 4.5, 9.0 |
| **The same, and it waits for a near peer** | 0.96, 0.84, 0.91, 0.80 | 0.6 to 0.8 | 0 | 1.8 to 5.2 |

**The first row was taken for a success, and was luck.** Those nodes had their bodies after 0.3 s, which is about when their first far link came up. A slower start asked a far peer whenever its one near peer had four requests.
A far peer is now passed over while a full one should finish within its twelve round trips. A node with one quick near peer so gets only that peer's rate. One with none still fetches over the line, and does not yield.

Requests for headers went to any peer, with a certificate and up to four bodies in each answer. They now go to near ones too.

## A guest gets the rate that validators leave

A guest paid fourfold for its bytes, so a follower with one peer got 100 Mbit/s. With a full window at 100,000 payments a second, it waited 102 of its 123 s for a snapshot of 1.37 GB.
That cap protected nothing, since four guests could take the whole rate. The factor now only orders those who wait, and still limits a guest's share of the serving thread.
