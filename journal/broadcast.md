# One path from entry to block

**Problem.** In release 0.2 a transfer met about 45 mechanisms: carriers, loans, flush plans, rankings, complaints and a congestion window.
Each lane wrote its batch to all 149 peers, and each flush waited for the last block. On 150 one-core machines, 3,000 lattice transfers/s
had a p99 wait of 2.7 to 5.7 s. Four of the mechanisms gave liars a handle ([inclusion.md](inclusion.md)).

**Decision.** Batches take the relays that votes take, on a fixed tick. [The architecture](../docs/architecture.md#from-entry-to-block) has the
path. This replaces [streaming.md](streaming.md), the carriers of [lanes.md](lanes.md), the limping of [health.md](health.md) and the window of
[admission.md](admission.md).

## Each part by itself

These are predictions: `keyturn-lab predict lattice-accounts --seconds 12`, 150 validators, one seed, with one part changed at a time.

| Design | Median, ms | p99, ms |
|---|---|---|
| Release 0.2 (8 s) | 1,284 | 2,632 |
| **The new path** | 786 | 1,222 |
| Batches to every peer (`--columns 1`, which also sends votes directly and ticks four times) | 1,466 | 2,551 |
| One tick (`--ticks 1`) | 991 | 1,893 |
| Four ticks (`--ticks 4`) | 756 | 1,269 |
| No passing (`--keeps 9999999`, so only the 111 KB limit on a batch passes anything) | 797 | 1,240 |

The broadcast and the second tick are the gain. Four ticks cost 70 more messages a block and do not shorten the tail on one core, so only a
committee of one column has them. Passing shows little here, because the limit on a batch already spreads the busiest node's transfers. It stays for that limit and for followers.

On 150 one-core machines, in turn on the same hosts, one run each:

| Load | Release 0.2: median; p99 | New path |
|---|---|---|
| 3,000 lattice transfers/s for 18 s | 2,262; 5,742 ms | 742; 1,321 ms |
| The same for 120 s, on other hosts | 1,804; 3,931 ms | 696; 1,157 ms |
| 25,000 Ed25519 transfers/s for 16 s | p99 of 1.8 to 5.1 s in each two seconds | 780; 1,198 ms |

The short runs' hosts were busy. Of each 500 ms, a median machine spent 30 ms withheld by its host, 150 in the kernel and the tunnel, 104 verifying and 100 on the rest of the node.
The slowest tenth had almost no time to spare, and they make the tail: they cut late, answer late, and lead late.

## Choices

**When the ticks are.** Even ticks put one in the middle of the commit votes. A tick at 0.3 of a block before the cut shortened a light load's
predicted p99 from 855 to 840 ms, but lengthened the lattice load's from 1,243 to 1,525 ms: on a core that is 60% busy, seven tenths of a block are not verified in 150 ms. So it is at 0.45.

**A cut is always sent, even empty.** A relay that brings no cut by the due time is then replaced before the draft needs it. That took the place
of the rule by which a leader wrote to all once lanes fell silent. In a predicted power cut of 29%, the longest gap fell from 703 to 560 ms.

**Vouching.** A relay could invent a batch and use up an honest lane's room. Signing batches would cost 1 MB a block. A tag under a secret
for each link would need no message, but only for leaders that the lane knows in advance. So the lane sends its hashes to the coming two leaders.
Each gets 150 short messages just before it drafts.

**Whom a leader waits for.** At first it waited for all but one lane in 64. That one was once the busiest, and a fifth of a block's transfers lost
500 ms. It now goes by the bytes that each lane carried last.

**How long a leader verifies.** With half of the last block's cost as its patience, it left out a fifth of two blocks in thirteen. It now has the whole cost, and at most 200 ms.

**Passing as transfers come, the oldest first.** It needs no timer and no lead, and the newest transfers take no extra hop.

**Busy.** A node holds what it answered in three block *times*. Three *blocks*, however long they take, would have no fixed point: longer blocks answer more, and so admit more.
[capacity.md](capacity.md#twice-the-saturation) has what an overload then taught about the burst.

## Limping

Predicted worst ten-second p99 in ms, 30 s, with 29% of the weight harmed. The figures are for seeds 1, 2 and 3.

| Design | Thin links | Slow disks | Starved cores |
|---|---|---|---|
| Release 0.2: complaints, and a declaration | 1,277; 1,333 | 1,110; 1,697 | 1,164; 1,394 |
| **None** | 1,098; 1,801; 1,099 | 1,045; 1,601; 1,062 | 1,811; 1,267; 1,181 |
| A node that finds its own votes late gives up its turn (commit cf3f43c) | The same as none | 1,048; 1,606; 1,144 | The same as none |

Judging oneself needs no complaints, so liars have no handle on it. But a node on a thin link or a starved core sees the quorum as late as its own vote, and never finds itself slow.
Without limping, thin links and slow disks cost about what they did. Starved cores cost more: after the first ten seconds the p99 is 0.96 to 1.27 s, against 0.9 s.

## What failed

- **A verifier at a low priority.** In the simulator it shortened the median from 780 to 719 ms. On real machines the tunnel and the node's other threads starved it just when
  the block waited: one leader had verified 439 of 2,238 transfers when its patience ended. The lattice p99 was 2,498 ms, against 1,321 at the usual priority, in one run each.
- **Blaming lanes after a halt.** Lanes tick on through a partition, so afterwards many batches had to be pulled, and leaders distrusted their lanes for 32 blocks. Nobody is now blamed during a backlog.
- **Counting a relay's cuts as a sign of its votes.** Lanes do not wait for consensus, so a relay can bring the next cut and still hold back this height's votes.
- **Asking a signer directly used to ask for all that it sends.** With batches in the same broadcast, one late block would have brought every batch twice. `Feed::Votes` asks for votes alone.
- **Acting only at the cut.** Three faults had this one cause, and seeds with the check of P7 found each. A lane vouched at its cut, so a late lane's word was late for
  the next block too. It sent a batch's last try only to leaders that did not hear it directly *now*. And a lane whose pace stayed behind the chain's never reached a cut at
  all, so its control messages never left. Before the fixes, about one seed in 1,700 kept a control message out for 12 honest blocks, and after them one in 43,750.
- **Taking a pulled batch before its block.** A batch could overtake the block that it was sent with and be dropped, and its source would not send it twice. With lying lanes,
  honest leaders then led 15 of 100 blocks. Accepting it early hid from the puller which lane to blame. So the source now sends it once more.
- **The guess that the light load would not notice.** The migration run's p99 went from 872 ms to 913 and 882 on the same machines, and its worst ten seconds from 1.19 s to 1.77 and 1.51.
  The three waves that go silent cost 1.5 to 2.0 s in their worst two seconds, against 1.2 to 1.3. The simulator had predicted no such loss. The causes are [below](#the-silent-waves).

## The admission window, exactly

The window is what the node has answered in the last three block times, and at least its share of half a block. It is 8,192 payments and 16 MiB
more, less three times what the lightest of the last blocks carried, so a quiet network takes a burst of that size. Once batches have waited for two
block times, there is no burst, the window is a fifth smaller, and the least share of payments is a quarter of the usual. It is never more than half of a block.

## Every remedy

[The architecture](../docs/architecture.md#when-something-fails) has the main ones.

| Case | What happens |
|---|---|
| A draft names a batch that has not come | The node asks a near member of each column. If one has it, the relay has withheld it and is replaced |
| A batch or block is missing even so | It is pulled from a validator that has sent prepare, a near one if possible, or from the leader |
| Votes rest on a certificate that this node lacks | It asks one of their signers for it |
| A relay brings no cut, or falls behind the others while votes are lacking | The node calls the other near members of that column. The first to answer stands in, and sends what the node lacks of the height |
| The certificate is overdue even so | The node asks the signers themselves. A relay that had held their votes back is passed over for a while |
| Nothing commits | Each validator sends its votes again, to everyone, and repeats what it has asked of relays |
| A peer that was passed transfers sends no cut | The entry node takes them back for the next block |
| No block has named a batch of control messages before it expires | Its lane sends them again at once |
| A transfer has no outcome after three blocks | The entry node sends it again in its own lane, and straight to the coming leaders. A peer that lost it is passed no more for a while. The client can also resend anywhere |

Nothing in a batch makes a block invalid: execution drops what is malformed, forged, expired or repeated. Liars can
still cost time, which is bounded as follows.

| Case | What happens |
|---|---|
| A lane sends forgeries | A leader names only batches that it has verified and that waste little. Voters skip a proposal that wastes much. Its peers then read the lane [slowly](mesh.md#the-limits-of-a-link) |
| A client changes keys while its transfers are on their way | A bad signature of an account that got new keys within the window is no forgery. Nobody is blamed before this node has the blocks that the lane can have had |
| A peer sends more than any lane needs | Unless it was asked for something, it is read no faster than an honest lane needs |
| A validator sends many control messages | They go in batches of their own, which a leader may leave out for their cost |
| A lane or a relay sends too much | Each pair of link and lane has an allowance of bytes and batches. The rest is dropped, unless a justified proposal names it |
| A lane's batches keep having to be pulled, or a round has timed out | The leader names only batches that most of the weight says it holds |
| A leader withholds what it names | It costs a round |
| Batches wait for two block times | The node holds a fifth less than it has lately answered, so its clients slow down or go elsewhere |

## The silent waves

The first build made the migration run worse than release 0.2, and the simulator did not show why. A timeline of each block on the 150 machines did.
It now also notes when a node turned to another relay, asked a stand-in or pulled. Times are in ms after a block is due, for the median node.

| Step | Floor | Calm | The block in which 30% fall silent: before | After |
|---|---|---|---|---|
| The leader drafts | 0 | 9 | 40 to 96 | 51 to 55 |
| Prepare is sent, by the slowest tenth | 40 | 97 | 210 to 285 | 122 to 174 |
| The block is stored | 120 | 200 | 348 to 415 | 242 to 312 |

The two last columns are not alike: the first waves were partitions, which also disturb the survivors, and the later ones froze their nodes.
With 30% down a quorum needs nearly every live node, so the unluckiest node sets the pace. Each cause below was some node's bad luck.

| Cause | Change |
|---|---|
| Stand-ins were tried one at a time, 25 ms each, and after two dead ones the column's far members were asked | All are called at once, and the first to answer stands in |
| A node whose relay for the leader's column had died learned of that only from others' prepare votes, and then asked the leader, 80 ms away | The leader writes its draft and proposal to everyone, after the relays. The rule for asking it is gone. In the calm this cost 2 ms or less |
| One node in fourteen loses four of its six relays. It then never heard the third of the lanes or votes that made it look for silent relays | It looks once a few lanes have cut, and some time after its own vote |
| Pulls went to a random holder, three times in four a far one | Near holders go first |
| A dead leader was skipped only once its draft was overdue | Its missing cut now shows that one lead sooner |
| A node that had just returned pulled whole blocks, and blamed their lanes. For 32 blocks it then left up to half of a block out when it led | Nobody is blamed for six blocks after a node has caught up or lost a relay. The cause is inferred from the heights of the short blocks |

**Under heavy load** the leader's fixed 35 ms left out 10 to 37% of a block, and relays that were only busy were replaced by the hundred. Both waits now grow with what the last
block cost. A leader also waits in proportion to what it lacks, which took the place of the rule for stragglers and of the one that it does not wait for slow lanes.

Switches that changed every eight blocks compared rules within one run, on the same hosts. The figure is the median of the blocks' own p99 waits, in ms.

| Rule | 3,000 Ed25519/s | 3,000 lattice/s |
|---|---|---|
| A wait for lanes of at most 35 ms, in another run | | 1,212 |
| A wait of half the last block's cost; of all of it | | 1,101; 1,036 |
| Relays get 0.6 of that cost to speak, and not 0.25 | | 1,012 against 1,101 |
| The early tick gives way to an undecided block | | 963 to 975 against 1,014 |
| A smaller margin on the cut; shorter gathering by relays; three ticks | 826; 828; 825, against 826 | |

**What lost.**

- **Small batches straight to the leader, in place of vouching** (commit 72f95c7). It should have saved the relay's 10 ms. But reading 150 messages takes the leader 15 to 20 ms, so
  the p99 was the same. And a dying lane's batch now reached the leader alone: 99 of 106 nodes had to pull it.
- **Keeping the pace after a late block** (commit 9a96790), since lanes cut on time anyway. At 21,000 transfers/s, four stretches of 20 s had p99s of 1,010 to 1,143 ms, against 1,024 to 1,905. At 29,000 it
  was as often worse as better. That did not pay for a rule that changes what "the next block" means.
- **Partitions as silent power cuts.** Changing the test network's partition stalls a fifth of the *other* machines for 200 ms, even when it is healed with the far side off. Several timelines
  were of that alone. The silent waves now freeze their nodes, and cut the power later.
- **The guess that dead relays mattered for their batches.** They mattered for the draft, and through the rules that were meant to find them.

## The whole runs

| Migration run on 150 machines, in this order | p99, ms | Worst ten seconds | Longest gap |
|---|---|---|---|
| Release 0.2 | 893 | 1,272 | 986 |
| All of the above but the rule on blame | 901 | 1,204 | 867 |
| With it | 868 | 1,155 | 777 |

**The same run with lattice accounts collapsed, and the cause is not traced.** It kept up while all were there, on cores that were three quarters busy. The first wave took the p99 to 3 s and more, and from the second
on the backlog only grew, to waits of two minutes and a gap of 20 s. Two things are suspect. With 30% down the slowest live machines set the pace, where before they could trail. And each node that returns fetches
410 MB from those machines. Bodies without their signatures would cut that to a twentieth. The next step is a timeline of the first wave.
