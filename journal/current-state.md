# The current state

**Problem.** A proof shows that a balance was true at some block. With one node cut off and one live, a client showed the
old balance as verified in about half of its runs, since it took the first good answer.

| Option, weighed on paper | Against it |
|---|---|
| Refuse an answer whose block is old by the local clock | Block times run three blocks behind, so a node that was cut off a moment ago passes. A wrong clock refuses everything |
| Trust a node to say that it is cut off | It takes seconds to notice, and earlier releases never say so |
| Ask every node, and verify every answer | A certificate of 341 KB for each height that is claimed |
| Ask every node, and verify the highest claim first | A node that hangs costs each read a second |

**Choice.** The last. The clock only decides whether to ask that node's readiness probe too, so a wrong clock refuses nothing.

A halted chain looks to a client just like nodes that are cut off, so both fail by default. `--allow-stale` is for those who
know which it is.

Older blocks are proved by a hash path to the newest trusted header. That costs about 2 KB in place of a certificate, and rests on
no old key. It is also what makes a verified time for each entry of a statement affordable.

## What a run downloads

`keyturn-lab bench aged` counts each client's bytes through a relay, and [the figures](figures-of-0.4.md#figures-of-earlier-releases) are from it.

**From genesis,** 3,000 changes of committee take 689 MB. That was also run on links that `tc` held to 10 Mbit/s, on a busy machine. The bytes
there include the packets' headers.

| A first balance | Nodes named | MB | Seconds |
|---|---|---|---|
| Command line | 1 | 721 | 635 |
| Command line, killed after 200 s and run again | 4 | 727 | 638 |
| Python | 1 | 721 | 793 |
| Python, killed after 200 s and run again | 4 | 726 | 813 |

A kill loses the page of 16 handovers that was on its way. Of the 689 MB, 668 are ML-DSA signatures, 101 for each of 2,000 seals,
and those do not compress. So only checking fewer seals could make it much smaller.

| Option, weighed on paper | Against it |
|---|---|
| Skip to a later seal whose signers are still a quorum of the trusted committee | A seal has only just a quorum, so one rotated key among its signers ends the skip |
| Skip while they are over a third of it, as Tendermint's light client does | About 25 times fewer bytes. But a third of some old committee's keys would then deceive a client, where it takes two thirds now, and retired keys are the least guarded |

Neither was taken. A checkpoint makes the same start in under a megabyte, and is also the only defence against broken keys.

**A thin link made reads worse for naming more nodes.** A read goes to a second node after 0.4 s. At 10 Mbit/s a page of a statement can take longer, so each
was fetched from several nodes, which made all copies later still. A statement of 150,000 entries took 17 MB and 15 s from one node, and 42 MB and
34 s from four. Each page now gets twice the time of the one before, and four nodes take 22 MB and 19 s. The first page still has nothing to go by.
