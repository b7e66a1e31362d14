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

Measured through a counting relay, on real nodes that continue a generated chain of 150 validators and 300 changes of
committee. Five validators held the quorum at its end, so recent certificates were far smaller than 341 KB.

| `account show` | MB |
|---|---|
| From genesis, naming one node; four nodes | 69.2; 69.2 |
| The same at 10 Mbit/s, killed after 16 s; then run again | 16.8; 53.4 |
| From a recent checkpoint | 0.31 |
| From the remembered anchor | 0.02 |

A payment from a new wallet took 61 KB. That holds two certificates: one for the height up to which the reference is
unused, and one for the receipt.
