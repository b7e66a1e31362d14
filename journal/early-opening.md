# Opening a height before the last block is stored

**Problem.** Release 0.4.1 opened a height only once the block before it was durable. Its executor waited for the body's write and for two syncs, and did nothing else meanwhile.
On 150 machines the median one lost 9 to 19 ms a block to that, and the last one 270 ms at 12,000 lattice payments a second. While blocks are on time, that is idle time anyway.
Once they are late, it is part of each block's cycle. And with 29% of the weight down, a quorum waits for nearly the last machine.

## The design

The executor applies a committed block, hands the sync to a thread of its own, and announces the tip at once. The leader drafts, and all verify and execute, while the disk works.

**Nothing is signed at the new height until the store has the block before it.** The replica holds back all that it has for the signing record's thread: votes, answers to inquiries and notices. The first of those, the proposal or the prepare vote, follows an execution, so the sync has mostly ended by then.

| Who | What waits for the store |
|---|---|
| Clients | Receipts, streams, reads of that block, and reads that the barrier holds for it. The status shows the stored height. A read that needs only an earlier block can see the ledger's newer balances, as it could in 0.4.1 |
| Peers | Every signature, the height in a node's presence, and the block itself for a peer that catches up |
| The executor | Its next write of any kind, the next commit, snapshots, and its report of readiness. It does the sync itself if the thread has not begun |
| A reader of that very body | The end of its write. The store counts it as held from the commit on |

So at most the tip is not durable, and a crash leaves what it could leave in 0.4.1: a record with the block, its batches and the node's votes, and nothing at a later height. A start needs no new step.

Commit ffb91da8 is the last with the old order, behind `KEYTURN_TUNING="early_opening = false"`.

## What it gains by itself

These are ms from the commit certificate, in the median block and in the slowest tenth, from the timelines of four validators of one core on one busy machine. Each row is one audited run of `bench capacity --phases hold`.
Without the change, a height would have opened at the second time.

| Load | The next height opens | The block is stored |
|---|---|---|
| 7,000 lattice payments a second | 9; 16 | 23; 38 |
| The same again | 12; 21 | 25; 45 |
| 24,000 of those, an overload | 12; 62 | 39; 102 |
| 130,000 in bulks of 16 | 22; 123 | 36; 155 |

So a late block's cycle is about 14 ms shorter, and 27 in an overload. Its effect on clients' waits has not been measured.

## The option that was not taken

The first plan let a node sign at the new height before the body was stored. It would sync the commit certificate into the signing record instead, and a start would redo the block from that and its batches.

| | Signing waits for the store | Signing waits for a certificate in the record |
|---|---|---|
| Time for the body's write | From its execution to the end of the next block's | One more block |
| Further writes | None | The certificate twice, which is 341 KB with 150 hybrid votes |
| With a signer | No further step | A sync before the signer is asked |
| A start | As before | It must redo a block before it answers anyone, and wait for peers if its batches are damaged |
| Going back to 0.4.1 | Any clean stop | A stop must first drain the store |

It gains only where a body's write outlasts two rounds of votes and an execution. Such a disk cannot take the next block's batches in time either, and the prepare vote waits for those.

## Wrong guesses

- The executor was to tell of the stored block. But it is by then executing the next one, so receipts would have come later than in 0.4.1. The store's thread tells admission and the replica itself.
- A resend found its receipt in the block that was being synced. Release 0.4.1 has that window too, but its simulator synced in no time and never showed it. Reads of that block now wait.
- With a sync of up to 3 ms in every story, those that pay at the moment of a commit counted twice as many late payments, since the next draft no longer waits for that moment. Stories sync in no time as before, and the seeds take 0, 8 or 60 ms.
- Peers were to read the new block at once, since its certificate proves it. Two of 1,000 seeds had a peer store such a block before any node that had executed it, in one of them without its signatures. A power cut then could have left no chain with those.
  The server now shows a block only from its sync on. It still shows a header whose body it lacks, since a voter may need that certificate.

## Checks

The simulator's judge fails any vote, answer or presence that rests on a tip which is not synced. The model check holds back each of the three disks' threads in every order, and cuts the power of all nodes after each step.
