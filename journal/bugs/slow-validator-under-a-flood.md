# Under a flood, a slow validator hands payments back

**Found by** the test of a flood of openings, which twice got `undecided` on an overloaded machine.

**Cause.** Blocks go at the pace of the fastest quorum, and a flood fills them with as much as that quorum can do. A validator that is slower then falls behind with every block.
At the flood's start, one took 1.1 to 2.3 s for each of the blocks of about 15,000 openings that the others made in 1.0 s.
It hands its clients' payments back once it is over four blocks behind, or once its batches have been too late for five blocks. Both rules work as designed: another node settles those payments sooner.

The test ran with a quick build, on a machine with a load average of 80 to 120 on 32 cores.

| The four validators | Runs | Runs with `undecided` |
|---|---|---|
| Share 2 to 32 cores equally | 10 | 0 |
| One has a single core, at a niceness of 5 or 10 | 3 | 3, and that one had fallen behind |
| One runs for 10 ms in every 200, under the flood | 4 | 4 |
| The same with no flood | 2 | 0 |

**The wrong guess** was that a lack of cores is enough. If all validators lack them, blocks come late, once by 12 s, and nobody is left behind.
But in two of the four runs on two or four cores a transfer waited 11 or 12 blocks, where the test allows ten. That was not traced.

**Not fixed.** Only blocks that wait for the slowest validator would prevent it, and a faulty one could then slow the network at will.
The shipped clients send such a payment to another node by themselves.

**Test.** `known_limit_a_validator_that_is_slower_than_a_quorum_serves_its_clients_in_a_flood`.

The two other tests of floods had come to accept a node that saw no commit, and had cores reserved. Both were undone, and each passed seven runs on four cores of a machine with a load average of about 100.
