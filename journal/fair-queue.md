# One fair queue, and a window sized by delay

## The problem

Lanes, clients and guests each had a rule of their own, and none remembered who had lost. So an item that was larger than a share got in only by luck: [lanes](bugs/full-blocks-starved-a-lane.md), [clients](bugs/bulks-shut-out-single-payments.md), [guests](bugs/busy-guests-shut-out-another.md).

The admission window had three faults. It allowed half a block's lasting entries, which refused part of 20,000 payments a second. Its floor grew with the block's limits.
And on 150 machines whose blocks were late, it sat at its floor while half of the cores idled: it aimed at a wait of 1.2 s, which was less than the wait with no queue.

## The design

`FairQueue` follows deficit round robin. A party that is denied keeps its share, and one that takes more while others wait owes it. Each node works out the lanes' balances from committed blocks, so no rule of the chain changes.
In the unit test, a light lane's bulk now waits at most 16 blocks, where it waited 85. Its share needs 12.

We weighed two other rules, and built neither. If every party saves, modest heavy lanes outrank a light one for ever. If savings may displace a lane that is within its share, faulty lanes can save up and take whole blocks.
The cost of our choice is that a bulk above its lane's share gets no room while all other lanes fill exactly theirs.

The window now tolerates a wait of 2 s, and gives a quiet node as much as the mean one. It takes more on trust until the node's own transfers wait too long, and again once it refuses nobody.

## Measured

A quiet AMD EPYC ran df054ff2 and cee139f7 in turn. Overloads had six validators of one core, with `--give-up-ms 100`, and both kinds ran at once on separate cores. All changes were measured together.

| | Before | After |
|---|---|---|
| 20,000 payments a second on 14,000 connections: no receipt | 5.5; 6.4; 6.1% | None |
| Their p99, beside 562 to 567 ms at other nodes | | 636; 638; 700 ms |
| 76,000 Ed25519 offered: thousand receipts a second | 29.3; 30.7; 27.9 | 32.4; 31.4; 31.4 |
| The p99 of those | 2.1; 3.2; 3.9 s | 2.1; 3.0; 4.2 s |
| 22,000 lattice offered: thousand receipts a second | 11.0; 9.9; 10.1 | 11.0; 10.0; 10.0 |
| The p99 of those | 4.2; 4.3; 4.5 s | 5.0; 4.4; 4.1 s |

One run with a climb, on a shared machine, kept 94% of a peak of 41,300 Ed25519 payments a second, with a p99 of 2.2 s.

## What failed, and what is open

- **The p99 in an overload did not improve.** We had blamed the window's fixed floors. The next suspects are the room that nodes give on trust as an overload begins, and that the shortest batch is verified first, so long ones can expire. Neither was tested.
- The code did not shrink. Leaders still choose a block's bytes by a plain round robin, and the API's reads keep their own queues.
- Many addresses together could hold any multiple of the window, since the reserves were bounded only for each block. [That is fixed](bugs/many-addresses-outgrew-the-window.md).
- A thin uplink's pause [after a burst](bugs/after-a-burst.md) comes from its outflow window, and not from unfair shares.
