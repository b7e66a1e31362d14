# The simulator

**Problem.** The voting and restart rules had been checked in a model, but the code that carries them
out had not. Real processes run a block in half a second and never repeat a failure.

**Choices.**

- *Simulate only the shell.* The replica, keeper, sync and ledger are the product's. Each of the node's
  threads is a queue with its own random delay, since the bugs that a model misses live between them.
- *Liars run real nodes,* and an adversary edits what those send. Hand-written liars would stop following
  the chain at the first activation. The adversary sees every vote and the liars collude.
- *Check each step, not only the outcome.* A fork needs several slips at one height, which random faults
  seldom line up. So every signature is held against all earlier ones: no contradiction, the quorums that
  it rests on exist, and it is on disk before it is sent.
- *Each run draws only some kinds of fault.* So one kind, such as a power cut, does not always hide another.
- *Deterministic ML-DSA for the real-scheme seeds.* The product's library signs only with fresh
  randomness. Control messages carry signatures into block hashes, so a seed would not replay. A second
  library signs in those runs, which also makes them a cross-check.

A seed costs about 0.14 s of one core in a release build, on a shared machine. The profile is flat: hashing
takes 8%, and no other function more.

## What it found

No run forked. Most findings were halts. Seeds 0 to 99,999 failed five times on commit `3a9100f`. On `2f3706a` they
gave no violation; 588 of those runs ended early beyond the fault bound, and 271 with no honest quorum.

| Found by | What happened | Change |
|---|---|---|
| Seeds | A fit quorum waited over 30 s for a lying leader. An outage had been measured as a typical delay, and timeouts grew by a factor | Measures are capped, none is taken in a round that the node gave up, and timeouts grow by a fixed step |
| Seeds | After a bad spell, nodes had very different timeouts, and each later round lasted as long as the most patient one's | A node joins the skip once a third has skipped, in every round |
| Seeds | A node stored a handover and died before it stored the block. On restart it proved only its new keys. It and the peers that had to decide that block again were guests to each other for good | Links go by a handover only once its block, or a later header, is stored |
| Seeds | A late message lowered a peer's claimed height in sync. The replica passed on only rising claims, so the node never asked that peer again | Every announcement of a height is passed on |
| Seeds | A validator that was an era behind, and so a guest, missed its peers' heights when the links opened. The chain needed it, and a stalled node repeated its height only to validators | Guests are told too |
| Seeds | A node committed a block alone, voted at the next height, and was restored from a backup. Peers showed it that vote, so it refused to sign at the lower height, which had to be decided again | With a lost record, it may sign one height below its newest statement |
| Seeds | A node took a snapshot from a peer that prunes, and was in step from then on. Sync heard only of peers that were ahead, so it never asked the others for the old bodies | Sync hears of all peers' heights every 16 blocks |
| Seeds | A node formed a prepare certificate alone, sent commit and was restored from a backup. Peers showed it the commit, so it could not skip that round, and they lacked its prepare | With a lost record, it prepares again a block that it committed to. If the certificate also needs a signer that is down, the height still waits |
| Reading | A forged vote counted toward the quorum after which votes are set aside unverified. The true votes that came after it waited 200 ms | After a bad signature, only a certificate makes votes spare |
| A story | Two of four nodes had lost their records. Each resumed on the first quorum of answers, which left out the other | Earlier answers from the same height count toward the lost weight |
| Reading | A leader could understate the size of the batches that it named, and so have every node fetch and execute far more than a block's limit | A batch counts only at the size that the block gives |

## Wrong guesses

- I took "the chain must finish its migrations once the faults stop" for a promise. With `min_ready` at
  0.67, liars can supply part of the readiness, and the new committee's honest members with keys may then
  be no quorum. The chain runs only while the liars like. That is one more reason for the default of 0.90.
  Such runs now make the liars relent. Some still halt, since a liar that signed commit without a certificate
  can never skip that round. At first any such timeout counted as beyond the fault bound, which it is not:
  they were 8 of the 15 early ends in 2,000 seeds. They now have their own count, and must show that cause.
- I expected a lost record's mark always to be cleared once the chain moves. It takes answers from more
  than 2/3 of the weight among the *other* validators, so one with a third or more keeps its mark, and needs
  its operator at each restart. Dropping the check went too far: it is back for every node whose mark can clear.
- The first check of the fault bound forgot, at a second loss of a disk, how much the first had lost. It
  then blamed nodes for repeating votes that their peers had shown them.
- The calm demanded every body of every node that keeps them, even where one validator was a quorum by
  itself, ran alone and pruned. Simulated operators now prune only what a node that keeps all bodies holds.

## A stall that was over

Seed 4020 on `eeccb5a` paused a restored node between asking its peers and reading their answers. The answers showed a
stall, so it resumed, while later messages in the same read showed the chain six blocks on. It signed at the old height
with a status of "catching up". A node that sees a third of the weight far ahead now asks again before it resumes.

## A hundred thousand seeds with the forger

Seeds 1,000,000 to 1,100,049 ran on `86e12ae`, and seven failed. None was a fork, a loss or a wrong answer.

**Three payments expired in the calm,** because the simulated client had sent each retry to a liar or in a bulk that was about to expire.
`f39678e` excused those, which weakened the check. Now at least every second attempt goes singly to an honest node, and the check is as it was.
A payment was also excused if its sender had ever been frozen. Now it is only if the thaw left under twelve blocks.

**Four nodes recorded a forged vote of their own** (1071132, 1075579, 1075801, 1081523). Each was behind: its headers had reached the hybrid era,
but its open height was still under the classical committee, so the forger's vote verified. The replica learnt of committees only with a
new tip, and so did not know what its own disk did. The executor now tells it, and rule R8 says what such a committee's word is still good for.

- *Dropping every answer* would halt the chain where the block of the handover must be decided again. So answers from that one height can
  still end a stall, and the node starts its recovery anew at the next.
- *Reading for the same kind* found a worse case that no seed had. A forged commit of a valid block at such a height contradicted a stored header,
  and that stopped the node. The replica now takes no votes there, and the executor drops the commit.

## A tip that only a liar holds

Seed 30275 left a wiped node waiting for a proof that only a withholding liar could give. The first fix gave up such a tip after five seconds
and went back to the newest handover, which failed when the tip *was* that handover. There were three more ways to the same wait: the
skip to a handover, the belief that more handovers follow, and the wait for a whole last epoch before a snapshot.

A certificate proves that a quorum holds the block *before* the one that it commits, and the header names that block's hash. So a
node now depends only on the tip's parent. That needs no timer, and the two of the first fix are gone.

## Bugs that only stories caught

Undoing the fix for a far-off vote passed 480 seeds, and so did lifting every limit on garbage.

- The forger never reached a node in the broken era: its liars proved their newest keys, and so were guests there. They now prove whichever keys
  the node knows, and answer an inquiry at once. That caught it in one seed of about 300. With liars at nearly a third, the
  storm seldom dares to lose a disk. So the calm now ends with a node that returns from its first day's backup, and 3 of the first 100 seeds catch it.
- No promise covered wasted time short of a 30 s halt. The judge now counts the forged control messages that an honest leader names.
- The limit on a peer's bytes stays with its story, since the seeds' links have no bandwidth.

## Three halts in 112,000 seeds

100,050 seeds on `59d25ee` had two failures, and 12,000 more after their fix had one.

- **3005564 and 3016543: a node waited for its own anchor.** It alone had committed a handover, moved its anchor there, and lost its data. No peer had that
  block, and they needed its vote to decide it again. The anchor now moves only once a block follows the handover. The price is that a node which is wiped in
  just that moment starts from the committee before.
- **4007207: blocks took 20 s in the calm.** A request to a relay had been lost, and such requests were sent only on a change. A stalled node now repeats them.
  The first story for it lost all requests for ten seconds, and passed without the fix too, since later changes of relay mended the loss. The story now
  checks the repeat itself.

## A lost body

100,050 further seeds on `b68cbe5` had two failures, 5079388 and 5041944. Another 94,000 on `b3d7681` had two more, 6010597 and 6016142.

**5079388 was a loss of data, within the fault bound.** One validator alone formed the commit certificate of block 10, where a snapshot fell due. Its disks
were then wiped in turn, so that the header and the snapshot survived and the body did not. The other voters held the block and its batches in their
signing records. They got the header by sync, found no body, took the snapshot, and discarded the block. Balances were right, but nobody could
give a receipt for that block or audit across it. A liar could do the same on purpose.

Sync kept the certificate to itself. The executor now gives it to the replica, which commits the block if it holds it. That is needed only at the
last header: the next block takes a quorum with the state after this one, and that includes an honest voter of this one.

- *Refusing a snapshot while a body is missing* would halt every node whose peers have pruned.
- *Committing from the executor's own execution* is less code, but a restart loses that, and the signing record does not.
- *Pulling the block whenever sync has a certificate* would fetch it twice at a node that is only behind.
- I first suspected the start that writes in missed blocks, since it was new and unread. It had no part in this, and reading it found no wrong answer.
- Reading the backfill did find that a request for old bodies got nothing if its lowest was one that every peer had pruned. It now ends at the oldest that one holds.

**6010597 was a fault of the judge.** A standby took a skip from its signer at a start, and was backed up and restored before its next write. The judge
looked at the record only after writes, so it missed that vote, and blamed a leader whose skip certificate was real. It now looks at each start too.

**5041944 and 6016142 were faults of the check.** One way to fail the active node is to lose the signer's reply to its next vote. The check counted its 5 s from when
that was arranged. In both seeds the chain stood for 3 s more, during which the node was sound and kept its lease. The 5 s now run from the lost reply.
The check is stricter in two ways. It wants a vote from the signer, where the standby's own word had been enough. And it had excused any
late takeover if some honest process had exited, for the sake of failing writes that the storm had left behind. Those are now called off first, and nothing is excused.

**6209179, in 14,000 further seeds, was a liar that only half relented.** The honest validators with keys were no quorum, and the liar alone held the last block.
It had dropped its tactics but still served the forger's chain, so its peers banned it again every minute. Nothing is promised there. A liar that relents now stops that too.

With that change to the simulator and the node of `82a16e4`, seeds 6,300,000 to 6,315,999 gave no violation. On `82a16e4` the model check held in all
22,671,134 states, and all 42 planted bugs were caught.

**8131816, the one failure in 100,050 seeds on `82a16e4`, was a fault of the core.** A standby adopted a vote that the active node had signed at the open height, and marked its record as lost. Late
answers from peers that were behind then, by my reading, made that same height the one of rule R3. A resume in a stall counted as settled, and cleared the mark, against rule R7. Nothing conflicting was signed. The mark now outlasts every adopted
vote on both paths. The model check had not found it.

**A halt with three lost records was a fault of the judge.** A standby had signed commit and lost the certificate. The round's leader was restored from a backup and proposed
again, and a third validator had lost its keys. That is two of five faulty, and the first halt that the guarantees leave. The judge had an excuse for standbys, but it
went by weights alone: it missed this run, and would have hidden any other halt beside a standby. It now names that one halt. Without any excuse, 3,000 seeds had no halt.
