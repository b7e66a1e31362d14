# A burst did harm where only one link is thin

**Found by** a tester of [the fix for slow links](burst-halts-slow-links.md). Each case showed in two runs of two, at 5 Mbit/s.

| Case | Before | Cause | After |
|---|---|---|---|
| One of four validators is down, and one has the thin link | No block for 33 to 37 s | A queue counted only if its peers weighed a third of the total, though no quorum exists without this one | A gap of 5 s |
| Only the entry validator's uplink is thin | None of its transfers settled for 80 s. On 194854a the pauses were 50 and 16 s | A cut sent a first window whatever the backlog. The others committed on time, so the window never narrowed, and each batch arrived expired | A pause of 8 s |
| A follower's uplink is thin | It fell ten blocks behind, and refused reads | A node with no lane never narrowed its window | One block behind, and no refusal |

The common cause is that the window measured the links' queues, which say little of whether transfers arrive in time.

**Fix.** The window in `replica/outflow.rs` now bounds what a node has sent and no block holds yet. For a follower, that is what it has passed since it last got a block.
The window of each tick, its doubling and the cut's exception are gone. An overdue block now stops a narrowed lane only if a queue shows too.

- The window is what arrives in five block times, and 4 MB for all copies together if that is more.
- It falls to half of what was under way if the links were backed up while a block was overdue or transfers were lost. A lane loses them when its batch expires, and a follower when it falls behind.
  It then doubles with each timely block that takes all of it.
- The queues only say whose fault a delay is. They count if no quorum is left without their peers and the validators that are down. So neither slow readers nor leaders of empty blocks can narrow a window alone.
- A lane passes nothing after a slow block. It repeats a batch on its last try only over an idle link: those copies took more of a thin uplink than the batches themselves.

**Cost.** A very large burst needs a block or two to reach its full rate. The first 4 MB still go before a node knows its links, which is the pause that remains: 7 s at 5 Mbit/s, and longer in proportion on thinner links.
A thin uplink was only about half used while a burst drained, [which is since fixed](after-a-burst.md). These are the p99 waits of `keyturn-lab predict` in ms, with one seed each:

| Scenario | Validators | Before | After |
|---|---|---|---|
| `calm` | 7; 40 | 791; 818 | 791; 818 |
| `migration`, 90 s | 16 | 814 | 814 |
| `lattice-accounts` | 7; 40 | 896; 1,012 | 878; 974 |
| `capacity`, which saturates the cores | 7; 40 | 3,160; 1,765 | 3,777; 2,447 |
| `waves`, with lattice accounts | 16 | 3,140 | 3,108 |
| `power-cut`, with lattice accounts | 40 | 1,368 | 1,550 |

**What failed.**

- With only doubling, the p99 of `predict lattice-accounts` at 7 validators rose from 896 to 1,003 ms, all of it in the first seconds.
- A rate that was measured over the last block alone gave a pause of 18 s in the simulator, whose receivers buffer without limit. A quick block after a slow one holds what has travelled during both.
- A follower that heeded only how far it was behind still fell three to six blocks back. A longer wait for a block shows the queue sooner.
- Several variants failed `at_twice_its_saturation_a_network_says_busy_keeps_its_rate_and_recovers`, which wants 4,000 receipts a second. That figure is noisy: eight seeds gave 3,799 to 4,760 before,
  and 3,748 to 4,852 now. Five block times had the best mean, 4,297 against 4,157 before, and were chosen for that.
- The first story of the thin entry validator passed without the fix, because its clients turned to the other nodes.

**Tests.** `a_burst_does_not_halt_a_quorum_that_needs_a_validator_on_a_thin_link`, `a_validator_whose_uplink_alone_is_thin_keeps_settling_after_a_burst`,
`a_follower_on_a_thin_uplink_passes_only_what_lets_it_keep_up`, and those in `outflow.rs`.
