# Restarts

**Problem.** A validator that forgets a vote can sign a conflicting one, and a restored backup cannot
be told from an intact disk. A rule that trusts the disk when it looks whole is therefore unsafe.

**Options.** Trusting the disk fails as above. Never resuming without a moving chain is safe, but a
power cut of all validators would then need every operator to step in. So there are two ways back, and
every start goes through both: while the chain moves, sign only from a height that no earlier life can
have reached; when it stalls, resume from the record merged with what peers show.

**What failed**, in the model that came before the product or on paper:

| Draft | Failure |
|---|---|
| Peers show only the node's latest vote | It voted again in an earlier round: fork |
| The node counts itself toward the quorum of answers | One liar and one laggard convinced it of an old height |
| Answers of other restarted nodes count | Wiped nodes vouched for each other at an old height: fork |
| Whether the record is lost is judged anew at each start | A second restart made it look intact: fork |
| Any own vote that the record lacks means a twin | One peer replays old votes and every node stops |

**Changes made while building it.**

- The first plan had each answer carry the certificates that prove its height. That is 149 times
  341 KB for each restart, and 45 validators restart at once. An answer now only claims its height, and
  counts once sync has proved that the chain got there.
- The argument for "two above the highest answer" needs the answering quorum to meet the quorum that
  committed the next height. If the committee changes between the two, they need not share an honest
  member. The node then asks again.
- A node that is cut off also sees no commits. So only answers to a question asked after the stall
  began count toward resuming in a stall.

## A lost record beside a second fault

**Problem.** Release 0.2 could fork with one liar of four. A standby resumed one height below its guard's newest vote, as rule R6 allows, and
answered that it voted there. A wiped node took that for rule R3, and signed where it had signed before. The model had missed it, since
it never let a guarded node stall beside a liar or a second lost disk. Seed 9075997 was a halt of the same family: the only holder of a
prepare certificate lost its record after it had signed commit, and another signer was gone.

| Fault | Option | Result |
|---|---|---|
| The fork | Forbid signing below the newest vote | Not taken. A block that only the lost disk held could never be decided again |
| | **Sign there, but do not answer as a voter** | Taken. It also covers a node that kept its record and lost its chain. A copy of the same validator is still told the truth, for rule R4 |
| The halt | **A node with no keys repeats its recorded votes** | Taken, but it is no help if that signer is down, or has restarted and so is a guest |
| | **Prepare what a third has prepared** (rule 8) | Taken. The signers of a certificate and the validators that are up share over a third. The core takes a `PartlyPrepared`, which only verified votes can make, so its caller still cannot make it sign against the rules |
| A mark that outlasts a second stall | Clear it on the answers that ended the first stall | Not taken. Restored peers can give those from an old height |
| | **Ask at every height while marked** | Taken. The story's marks clear after three blocks. Before, the next inquiry came after three seconds |

**The model.** With the standby and the wiped node both taking single answers in any order, the search did not reach the fork in 90 s of
a core. The standby now stalls and takes its two answers in one step. That has 3.1 million states, and without the fix it finds
the fault in 24 steps. The halt needed a fourth validator that votes before it dies, and then takes four steps. That scenario is complete
for one height and one round: 1.8 million states with a pause, against 0.2 million with a fourth that never votes. With two heights or two rounds
it was stopped unfinished after 90 s of a core.

**Left.** If the round's leader proposed two blocks, the certificate may not form again. That takes a liar beside a lost record.

## Voting again sooner

**Problem.** After 40 s down, with a million accounts at 3,000 transfers/s, a validator on one slow core took 4.4 to 8.2 s
to vote, against a target of 5.

**Where the time went.** One core of a busy EPYC virtual machine, 16 hybrid validators, 26 to 92 own blocks after the
snapshot and 83 missed ones. Means of 6 and 9 restarts, old and new builds side by side. Single ones vary by a fifth.

| | Before | After |
|---|---|---|
| Snapshot loaded, with the process's start | 0.63 s | 0.62 s, with the missed blocks fetched meanwhile |
| An own block | 7.9 ms | 1.8 ms |
| A missed block | 8.5 ms | 6.7 ms |
| Caught up | 1.8 s | 1.3 s |
| Processor time until the vote | 1.9 s | 1.3 s |
| Resident memory | 343 to 416 MB | 329 to 347 MB |

With 32 validators, round trips of 80 ms and 110 own blocks, one run each of `keyturn-lab bench rejoin` gave 2.5 and 2.0 s
to the vote. The aim was a third of the processor time, and it was missed: no part of what is left stands out.

These figures are with memory that the machine had used before. **Memory that it had not cost 11 µs a page**, against 1.7,
since the host must find it first, and doubled the first restart measured. A guest gives free memory back within seconds, so on
a small machine a node that was down for 40 s probably pays that for all of its state.

| Option | Result |
|---|---|
| **Redo own blocks**: write the recorded postings, and hash the tree once | Taken. The node has executed them before, and the certified root checks the result |
| **Load in slices**, and ask peers meanwhile | Taken. Headers and bodies are there when the state is |
| **Set writes aside** while a snapshot shares the pages | Taken. One falls due in most catch-ups, and the writes then copied up to 80 MB of pages |
| **Evict the cached snapshots** as the load reads | Taken. In a test program with huge pages, the next 128 MB cost 0.1 µs a page in place of 11. It could not be shown on a node: the machine had too much used memory free |
| **Upkeep waits** until the node has caught up | Taken. Indexing took a tenth of the core, even at low priority |
| Redo the missed blocks too | Not taken, though it would save about 0.3 s. The node would no longer notice a certified block that mints money or that it executes differently |
| Execute them, but hash the tree once | Not taken. The tree is about a third of their cost, and the roots in between would go unchecked |
| Huge pages | No clear gain: a hundredth of the faults, but each waits for the host to find 2 MB |
| Link-time optimisation | Perhaps a tenth, within the noise. It was taken later, [for the cost of a transfer](state-root.md) |

A node also signs from the earliest quorum of answers, not the latest answer: a peer of the same wave answers late, and had put
that off by a block or two. On 150 machines the medians were then 4.3 to 5.3 s, of which the snapshot took 2.7 to 4.2 s in the
four logs that were read.

**Snapshots under heavy load.** Redoing is four times cheaper than executing, so a busy node takes a third as many snapshots
and restarts no later. At 30,000 transfers/s, with snapshots of about 200 MB, a node wrote 27 MB/s in place of 42, and upkeep
took 3.0% of its core in place of 4.2%. A wiped node now has up to three times as many blocks to execute after a snapshot.

**Wrong guesses.**

- That replay verifies transfers' signatures. It never did.
- That decoding was most of the load. Without its three allocations an account, the load is still hashing, page faults
  and two indexes in about equal parts.

**Left.** A start verifies each stored handover again, at 7 ms. Only a certificate or a checkpoint can add a committee to a
`Schedule`, and trusting the disk would be a third way.

## A copy beside a paused process

A copy of a home began to sign once the first process had missed three heights, and both went on signing when that one woke. The copy cannot be
at fault: a pause looks like a death, and a restart must work. So the process that wakes asks again (rule R10).

| When it asks again | Outcome |
|---|---|
| After any height that took as long as a stall | Exact, but after each real halt every node would sign an answer for every other, just as the backlog drains |
| When its own last vote is three heights old | It never is: a node that wakes replays the queued votes, and signs at each height on its way |
| **When a third of the weight is four blocks ahead, or its timer was late by a stall** | Chosen. The first alone missed pauses over 5 s, since the claims went with the links that had timed out |

It costs a node that was left behind one round trip, and nothing while it stays behind.

## A copy beside a process that votes

A copy of a running validator's home still voted now and then, on real processes under load. The test was first made easier, which was wrong.
It is back as it was, and there were two causes. Each has a story that fails without its fix.

- **Peers dropped votes that came after the commit**, so a slow validator that voted at every height looked dead. Each node now keeps every
  validator's latest vote for three heights, and shows it. That also closes a gap: answers covered two heights, and rule R4 counts three.
- **The first answers were taken as proof of silence**, though the first process may have begun to vote only at that height.

The table is for the second. It gives the means over eight waves of `predict waves --validators 50 --seconds 100`, seeds 1 and 2, all with the first fix.
These are predictions, and single waves vary by 0.3 s.

| With no vote shown, it also needs answers | A wave's median until it votes | Its slowest |
|---|---|---|
| No others, as before | 3.72 s | 4.24 s |
| From the height before the one at which it signs. That leaves the first process a single height to be heard | 3.77 s | 4.48 s |
| From both of the next two heights | 3.80 s | 4.54 s |
| **From the height at which it signs** | 3.77 s | 4.52 s |

Not taken: peers could hold back their answers while the validator says that it votes and has sent no vote yet. That would cost a restart nothing,
but it needs a timer against a halt, and peers on release 0.1 would not do it.

**The model check and rule R10.** A pause of any validator did not finish in 50 million states. A pause of the one that lost its disk takes 1.6 million,
and only that one can reach rule R9 from R10 there. As a trial, R10 was made to take every process for one that knows its votes. The new scenario
caught that, and 300 seeds did not.

## A wave's return

**Problem.** In the migration run 44 of 150 one-core validators come back at once, after 40 s. They voted after a median of 7 to 10 s,
against a target of 3, and for five seconds the blocks of the others were late. That set the whole run's p99.

**Method.** One wave in the hybrid era on 150 machines, at `ca0a1be`, with each machine's counters read every 2 s and the whole machine
profiled on four returning nodes and four live ones. A node can now log such counters itself (`--log info,usage=debug`).

| A returning node, until it votes | Milliseconds of its core | Floor, estimated |
|---|---|---|
| Executor: the load, and executing 85 missed blocks | 1,270 | About 350: hashing the state once, and the missed bodies |
| Executor, in the kernel: mostly fresh pages | 840 | 150: 60,000 pages at 2.4 µs, if the machine has used them before |
| The thread that owns the sockets | 1,170 | About 250: 106 handshakes, and decrypting 35 MB |
| The machine's tunnel | 1,450 | About 400: those bytes, and a dozen packets a link |
| Taken by the host, for other machines | A fifth of the time | |

The executor had a quarter of the core. Every earlier measurement had a handful of peers, where it has nine tenths.

| A live node, in each 2 s | Before the return | 0 to 2 s | 2 to 4 s | 4 to 6 s |
|---|---|---|---|---|
| The thread that owns the sockets, ms | 88 | 248 | 166 | 121 |
| The tunnel, ms | 268 | 400 | 406 | 359 |
| TCP segments sent, the tunnel's own too | 12,100 | 19,000 | 22,400 | 21,300 |
| Sent, MB | 3.3 | 7.6 | 10.1 | 11.7 |
| Taken by the host: median and most, ms | 20, 230 | 70, 390 | 85, 390 | 40, 360 |
| Idle: median, ms | 1,090 | 700 | 670 | 900 |

So each returning peer cost a live node about 6 ms in its process and 8 ms in the tunnel. The median node had room for that. The three slowest,
on hosts that they shared with returning ones, had none, and with 30% down a quorum needs nearly every vote.

| Change | What it saves |
|---|---|
| **Redo the missed blocks**, as the node's own are | A start on one busy core, with six peers: 3.0 s to 1.7 s. It also ends a sync and an announcement for every six blocks |
| **No votes or batches for a node that loads** | By calculation, about 280 messages a block for it, and 30% of each live node's broadcast |
| **A node that loads takes no calls** | Links made from both ends, and those between returning nodes, which now wait until the load is over |
| **Pings at gaps that grow fourfold**, and none during a load | By calculation, in a link's first 5 s about 10 messages in place of 24 |
| **Leave out an increment** that falls due in the missed blocks; **decode into the pages**; **evict** the genesis accounts and old bodies | Together, 1.8 s to 1.25 s in one pair of starts. They were not measured apart |
| **Hash the tree once**, after all bodies, and take any later ones that are at hand | The executor's time in five pairs of starts from one disk: 1,430 to 1,260 ms, and less in four of the five. A wrong chunk now shows only at the end, and the load then starts again and checks each |
| **Route a validator's only link by itself** | Making 149 links: 146 to 135 ms. Making 499: 740 to 510 ms |
| **First calls spread over 0.9 s**, not 0.3 | No work, and its effect was not measured by itself. The answers are still in before the load ends |

Redoing the missed blocks was turned down above, since the node then does not notice a certified block that it would execute differently. But a
wiped node takes a snapshot on the same evidence, the supply is still checked, and every later block is executed. The saving was also three times
the guess, because hashing the tree after each block is far dearer on a busy host.

**Result.** Two hybrid waves of 40 among 135 validators, with all of these but hashing once. The hosts were others than before, and the build had
other gains too, so the comparison is rough.

| | Before | First wave | Second wave, after a power loss | Target |
|---|---|---|---|---|
| The snapshot is loaded: median | 3.9 s | 1.9 s | 2.0 s | |
| It votes: median; slowest | 7.7 s; 13.4 s | 3.6 s; 6.5 s | 3.9 s; 7.3 s | 3 s; 5 s |
| The others decide, in the next 5 s: the worst block's median | 1,064 ms | 252 ms | 270 ms | |
| The worst second's p99 wait, in those 5 s | 2,237 ms | 917 ms | 923 ms | |

So a return no longer shows in the waits, and the time until a vote still misses its target. In the first wave the executor took about 1.3 s of a
returning node's core, the sockets 0.5 s, the tunnel and the rest of the kernel 0.8 s, and the host 0.45 s. Both waves came early in the run. Later
ones also load up to 1.8 million references. Two things might still give about a tenth each: storing the missed bodies only after the first vote,
which would leave a restarted node unable to answer for them for some seconds, and fetching them without signatures first. The second is what a
wave needs when accounts have lattice keys, since a block is then 5 MB.

**Two bursts that had nothing to do with a return.** While any validator was missing, each node looked up all 149 names in one tick, on a thread
each, and all called the same peer, every 3 s. Every sixth block was 60 to 130 ms late. And at a change of suite every link was proved and announced anew at once,
which made that block 70 to 100 ms late. Both are now spread over seconds.

| Tried or weighed, and not taken | Why |
|---|---|
| Threads of idle priority, for serving and upkeep | Eight steps of 0.5 ms beside a busy thread took 0.57 ms extra with that thread at nice 10, 0.57 ms with `SCHED_IDLE`, and 3.4 ms at equal priority (medians, Linux 7.3). Nice 10 is as good, and cannot starve while it holds a lock. Serving took 5 ms in 2 s anyway |
| Huge pages against fresh memory | A page that the host must find cost 11.5 µs in huge pages, and one that the guest still held 2.0 µs in small ones. Huge blocks are the very ones that the guest has given back |
| Mapping the snapshot | The missed blocks write to nearly every page, so each would be copied anyway |
| Handshakes and serving only between a block's votes | Flushes and votes leave about 170 ms of each 500, and all nodes have that gap at once |

**Wrong guesses.** The suspects were the second lattice signature of each link, the announced addresses, and the increments. ML-DSA was about
4% of a returning node, and an increment costs nothing that shows. It was the count of messages, on both sides.

Hashing once first seemed to gain nothing, and the messages of `221f196` and `eb25f5d` say so. That build did not hold the change.
