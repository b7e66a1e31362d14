# Blocks every 250 ms

**Problem.** The aim is a p99 of 600 ms at 150 validators with a block every 250 ms, through restart waves. Nothing is changed for that yet. This entry says where the time goes.

`keyturn-lab predict calm --seconds 8 --block-ms 250` gives a p99 of 669 ms and 3.62 blocks a second, in one simulated run. A block is stored 201 ms after it is due.

- **The chain cannot keep that pace.** `Pacemaker::advance` makes the next block due no sooner than one hop, about 55 ms, after this one is stored. So nearly every block is a little late.
  Lanes already cut for the next block on time while the open one is undecided, so that hop may be needless. That is a guess.
- **One block makes the worst waits of a power cut.** In `predict power-cut --block-ms 250 --blocks`, its first leader died, the next proposed 454 ms after the due time, and waits reached 1,432 ms.
  Dead leaders of later blocks cost about 30 ms each.
- With 29% down, blocks come every 280 ms, and their longest waits are near 700 ms. So the aim needs a shorter block itself, and not only shorter timeouts.
