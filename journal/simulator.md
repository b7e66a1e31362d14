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

## An index that nobody built

Seed 12002002 let a payment expire in the calm. All four nodes had lost their indexes of references late in the storm, and then answered lasting payments with `catching_up` for 21 s.
The first guess was a recent change to the word on who holds a batch, since the seed passed before that. But the cause was the simulator's own. Its index makes up a 64th of the log at each search,
and the calm has few payments. A real node's upkeep builds the index unasked, a segment at a time.

The first mend searched once in each step of the calm. A rebuild then still took up to 32 s, and the calm did not wait for it, while a payment can expire in 10 s. So a seed could fail for the same false reason.
Nor did anything demand that a node ever gets its log back, as long as its peers took the payments. The calm now builds a segment a step at running nodes, and a node counts as back only once its log is confirmed and wholly indexed.
The storm keeps the slow index, since only that makes so small a log lag as a large one does.

## A takeover with no standby

Seed 13003269 was a fault of the check. A standby had taken over as the storm's partition healed, and for 200 ms the displaced node still said that it voted. The calm took both as back, and began its own check of a takeover with no standby to watch.
A displaced node now counts as back only once it stands by. Seed 13001986 of the same search was a fault of the product, in [how voters judge a block's time](proposer-time.md#wrong-guesses).

## Two clocks that were wrong alike

Seed 13015768 drew, by chance, two clocks that were both 3.7 hours fast and within 2 s of each other. They weighed 8 of 23 and were the median, so they gave the common time.
The chain was at version 1, where payments wait while the time climbs by two minutes a block. One expired in the calm, which demanded what that version does not promise.
The calm now lets such a climb end before it makes its demand. It waits only while wrong clocks weigh a third, an honest node holds payments, and the time is ahead of the true one and still rising by whole steps. No payment is excused afterwards.

## Where a seed's time goes

A seed had come to cost 4 to 8 s of a core. The profile was the ledger's: hashing took 20%, and nearly all the rest executed members of bulks. Split by seed, three of 24 took 155 of 197 s.
Those had a long trial of P7 with liars that fill each block, which every node then executes: 8,192 outcomes a block for 120 blocks. Up to the trial, the 24 took 39 s together.

The simulator's blocks already have the least size that genesis allows, so no cheaper flood fills them. `--no-full-blocks` leaves out that one tactic, and keeps every draw before the trial.
A search mixes both kinds of run, and the tests keep the floods.

A later profile was flat, and about three quarters of it was the product's own code. Four changes together saved 10% with full blocks and 5% without, and 420 seeds kept their fingerprints. They were not timed one by one.

| Change | Share of the profile before |
|---|---|
| Disks share one log of references while they agree | 8% with full blocks, and now 1% |
| Lists are hashed with the node's accelerator | Hashing took 18% with full blocks, and now 12% |
| The pacemaker keeps its median, and does not sort at each call | 4% without full blocks |
| Events wait in a heap and reused slots | Allocating them took 2% without full blocks |

A build with `-Ctarget-cpu=native` and `-Cprofile-use`, trained on 111 seeds, took 17% less than the release build from before these changes, in both modes. Each figure is one pair of runs, side by side on a busy machine.
Huge pages and keeping freed memory gained nothing that repeated. The one seed in a hundred with real schemes takes 4 to 25 s, most of it to sign with ML-DSA.
Executing each block once for all nodes would save the most, but that they agree is what a run has to show.

## Planted bugs that no longer compile

`planted-bugs --check` shows only that a patch applies. `freeze-by-strongest-holder` applied and did not compile, which only its first real run showed.
Applying as many patches as fit together and running `cargo check` covers all of them in three rounds. No other was stale.

## What a run holds

| | |
|---|---|
| Network | 4 to 10 validators, half of the time with unequal weights; epochs of 10 to 14 blocks; 1 to 120 ms one way. Half start at protocol version 1, and the others at version 3 or 4. Each draws its columns, its ticks and how much a lane keeps, so few validators meet the paths of many |
| Threads | The replica, signature checks, the signing record, the executor, admission, the sync server and snapshots each work off their own queue, after a random delay. Each stays busy for as long as its signatures would take |
| Links | They open, time out and prove keys as the node's do. A peer whose keys the receiver does not know is a guest |
| Clients | They pay, retry at other nodes, sign again with a later expiry, and sometimes miss the answer. At least every second attempt goes singly to an honest node. They put one payment in many bulks, also after its outcome, and they open accounts, change keys and claim granted ones |
| Version 4 | Accounts are opened with, or handed to, 2 to 8 holders of mixed suites. A treasury pays invoices by short orders and rows of long ones. Its wallet is restored from old backups and shown stale proofs, and what it has signed is sent late and again. A thief has one holder too few, and sends parts that are missing, repeated, out of order or for another policy |
| Operators | Both migrations, unless ML-DSA is broken. In some runs, also a cancelled proposal, a change of members or weights, rotations, the replacement of lost keys, the erasing of old ones, new protocol versions with old builds, and ML-DSA-87. From version 3, short late-key windows, grants, closed and frozen accounts, limits on opening, and other block times and sizes |
| Network faults | Loss, delay, reordering, repeats, partitions in one or both directions, loss of chosen kinds of vote, nodes that lack each other's addresses |
| Machine faults | Pauses, slow threads, clocks that are 10% or a day off, clean stops, kills, power loss of some or all, failed and torn writes, wiped disks and restored backups with a kept, old or lost anchor or a checkpoint, lost signing records, slow catching up, missing key files |
| A signer | In about a third of the runs, one validator has a signer, an active node and a standby. The guard and the lease are the product's. The active node is killed, paused and cut off, also in the middle of a request |
| Faults that pile up | A quarter of the runs mostly have a standby, more pruning and more lost keys. Half of their faults are several at one height: a node gets ahead or alone holds a certificate and loses its disk, a lagging or fresh standby takes over, and the leader dies or loses its keys |
| Liars | In about two runs of three, as much weight as stays under a third: twins that both sign, also after restarts, equivocating leaders and voters, invalid and unjustified blocks, withheld votes and batches, votes under the wrong suite, short certificates, replays, forged transfers, lies in sync and recovery, and batches, drafts and forwards full of garbage |
| The forger | In half of the runs, an adversary has every Ed25519 secret that ever existed, or in the hybrid era every ML-DSA secret. It starts once no validator depends on the broken scheme alone, and acts through the liars and an outsider. It signs true votes anew, and forges proofs of links, votes, answers, certificates, control messages, transfers and claims under present and retired keys. It signs for the holders of frozen joint accounts, and has a liar register the classical half of a validator's new keys. It also forks the classical era, and serves that chain to every node with a later anchor or checkpoint |

Most faults are aimed at the rounds around a cut-off or an epoch's start. After the storm comes a calm,
in which only the liars go on. In it every planned change must activate, every honest node must vote
again, check the past that it skipped and fetch all history, and every new payment must get its outcome, as must a long order that has its turn. Only claims are excused, and payments whose sender was frozen in their last twelve blocks. The mark of a lost record must
clear wherever the other honest voters are a quorum. No fault or pruning takes the last copy of a body.
With a forger, a node that the others can spare then returns from the backup of its first day.

Most runs replace each signature scheme with a hash, for speed. These stand-ins have no scheme id, so no
chain can schedule them, and the `keyturn` binary does not contain them. One seed in a hundred uses the
real schemes and encodes every message. There a second library signs ML-DSA without randomness, so that
the run replays, and the product's own code verifies.

## What is checked

The checks count weights, split signatures and keep balances with code of their own.

| Check | What must hold |
|---|---|
| P1 | All nodes commit one chain. Each certificate holds one valid signature of every scheduled scheme, and no other, from distinct signers with more than 2/3 of the weight |
| P2 | A block is durable before it is announced. Every acknowledged payment is in the chain at the end, on every honest disk that keeps bodies |
| P3 | A separate ledger replays every block with all signatures checked. Every honest disk passes an audit of its headers, seals and handovers from genesis |
| P4 | Every node has the same committee at each height. It changes only at an epoch's start, at the announced height, within the ratchet, and with enough approvals and timely reports of readiness. Parameters change only as a proposal says |
| P5 | An honest quorum that is up, connected and holds its keys commits a block within 30 s |
| P6 | All of the above holds against the forger. None of its control messages gets into a block, and no validator keeps keys of an earlier suite after the late-key window |
| P7 | In the calm, the liars also censor, slander, flood control messages and fill blocks. What honest nodes accept gets its outcome within 12 blocks of honest leaders. One seed in ten runs on, and honest validators must lead 25 of any 100 blocks |
| Exactly once | No reference has two outcomes, and no expired or forged transfer has one. Each receipt proves its payment, and no node calls a committed transfer expired. Each sent record matches the judge's own, and each long order has its turn |
| Money | Every outcome, balance and account's keys match a second set of books, no frozen account pays, and the ledger's own total never changes. Each policy is sound, and exactly its threshold of holders have signed |
| Voting rules | No honest node contradicts itself, signs without the quorums that the vote rests on, or sends a vote before it and its grounds are on disk |
| Restarts | A node that forgot statements signs at their heights only after a stall in which a quorum answered it. No honest node stops for a twin |
| Signer | It never signs two votes that conflict. In the calm, it signs a vote for the standby within 5 s of a failure of the active node, if the honest validators are a quorum |
| Soundness | No node panics, spins, exits without cause or accuses an honest peer. No honest leader names over 1,000 forged control messages |

The promises hold while the faulty weight is under a third. That is the liars, plus the nodes that
resumed in a stall and signed at a height where they had forgotten statements. Disks that are lost while
the chain moves do not count, and some runs lose more than a third of them. If the chain then stalls and
the bound is passed, the run ends there and counts as `beyond_fault_bound`. So does a run that piles up faults, if a standby's lost record
takes it past the bound and into [the halt after two proposals](../docs/guarantees.md#lost-and-rolled-back-records).

With `min_ready` at 0.67, liars can help to activate a committee in which the honest validators with keys
are no quorum. P5 promises nothing then, so the liars relent and the run goes on. If the chain stays halted
and needs a liar that has signed commit at that height, the run counts as `without_honest_quorum`. Any other
halt is a violation. The disks and acknowledgements of a run that ends early are still audited.
