# Blocks every 250 ms

**Problem.** The aim is a p99 of 600 ms at 150 validators with a block every 250 ms, through restart waves. This entry says where the time went in release 0.4, and [what has changed](#what-is-in-the-product).

`keyturn-lab predict calm --seconds 8 --block-ms 250` gives a p99 of 669 ms and 3.62 blocks a second, in one simulated run. A block is stored 201 ms after it is due.

- **The chain cannot keep that pace.** `Pacemaker::advance` makes the next block due no sooner than one hop, about 55 ms, after this one is stored. So nearly every block is a little late.
  Lanes already cut for the next block on time while the open one is undecided, so that hop may be needless. That is a guess.
- **One block makes the worst waits of a power cut.** In `predict power-cut --block-ms 250 --blocks`, its first leader died, the next proposed 454 ms after the due time, and waits reached 1,432 ms.
  Dead leaders of later blocks cost about 30 ms each.
- With 29% down, blocks come every 280 ms, and their longest waits are near 700 ms. So the aim needs a shorter block itself, and not only shorter timeouts.

## What was tried

None of this is in the product. Each figure is one run of `predict` with 150 validators and `--block-ms 250`. Its costs were fitted again first: it had charged 16 ns for each byte of a lattice payment,
where a profile of real nodes shows 6. The new costs were not checked against a whole run on machines, and each gain below includes theirs.

| `calm` | p99, ms | A block is stored after, ms |
|---|---|---|
| Before, with the old costs | 664 | 202 |
| No hop after a stored block. Blocks then come every 250 ms | 618 | 190 |
| Also one tick a block | 602 | 182 |
| Also cuts sent straight to the leader, and 11 ms later | 702 | 190 |

| `power-cut --seconds 9`, with no hop and one tick | p99, ms | The median block, ms |
|---|---|---|
| Nothing else | 756 | 208 |
| Slacks halved, lanes' silence counted over two blocks, relays that count live members, and one vouch a cut | 1,189 | 206 |
| Those four, and a leader that waits eight times as long for a late lane | 1,224 | 209 |
| Those four, and relays that gather for half as long | 813 | 202 |

The power cut met different leaders in each run, so the second table ranks nothing. In its slow runs, a prepared block had to be proposed again. With 29% down, a few early skips cost the round, so the shorter timeouts are the suspects.

- **The hop is not needless.** Word of who holds a distrusted lane's batches leaves only at the commit. With no hop, 174 of 1,800 honest payments missed their block beside lying lanes, where 36 may.
  Dropping it only where five leads and a block's cost exceed the interval, and no such word is due, mends that story.
- **Late validators' payments then still lost two blocks** in one story. The suspect is the single vouch.
- The leader reads 149 vouches just as its block is due, which takes about 19 ms of its core (calculated). That is about its whole delay in the calm.
- From due to receipt, a far client's worst calm case is 43 + 62 + 250 + 183 + 40 = 578 ms, and 25 more with a wave down. So 600 ms through waves needs a shorter block too.

## What is in the product

**A node's own windows keep their time.** `Tempo` gives a window as many heights as take the time that it has with blocks of 500 ms. It gives at most twice as many, since a liar can waste a window and P7 counts blocks.
It follows the committee's block time and no clock, so all nodes agree on a batch's life.

| Window | With blocks of 250 ms |
|---|---|
| A batch's life, and with it a pass's and the verifier's memory | 4 heights in place of 2 |
| Batches for heights ahead; a backlog and its memory; the excuse for missed batches | Twice the heights |
| When a node that trails turns to sync, and when it gives up batches | 4 and 8 heights in place of 2 and 4 |
| Admission's reminder after three blocks | Unchanged. The lane ignores it for whatever is still under way |
| When the core hears that it was left behind, when a node no longer says `caught_up`, seats, leaders, the bench, the chain's windows | Unchanged, since promises rest on them |

Without it, both stories in `quick_blocks.rs` fail: a batch that takes 650 ms is sent twice, and a node that trails by 1.5 s gives up its batches. A node of 0.4.1 still drops a batch after two heights, and pulls it if a later block names it.

**The first form could halt the chain.** A batch was held for the life that it had on arrival, but waited for the life of the day. After a change to blocks of 250 ms, every leader named a batch that it no longer held, and so could not propose.
One seed in a thousand found it. Now whatever waits is held.

**No hop where there is no room for one.** If five leads exceed the block time, a block that can still be on time is, and a late one waits for at most its lateness. These are single runs of `predict --block-ms 250`, with both changes together.

| | Blocks a second | Median, ms | p99, ms |
|---|---|---|---|
| `calm`, 150 validators, 6 s: before; after | 3.50; 3.83 | 503; 480 | 679; 669 |
| `power-cut`, 100 validators, 7 s: before; after | 3.43; 3.57 | 499; 501 | 867; 863 |

So the pace is better, and **the p99 is not yet at its aim.** Dropping the hop at every block time made 90 of 1,800 payments miss their block beside lying lanes, where 36 may. That form was never committed.
