# Fault runs on real processes

## The problem

The simulator has no sockets, files or HTTP, and the restart tests take one fault at a time. Nothing held
what clients are told, while nodes fail, against the promises.

## Choices

- **Clients of their own, not `load`.** `load` keeps one line a payment, and its failover asks elsewhere
  when an answer is bad. That is right for a user, and would hide the answers that this run looks for.
- **The simulator's judge, not a second one.** It already counts weights and keeps books apart from the
  product. The record holds the genesis and its accounts, so the judge can replay the chain from the file
  alone. The new rules are only those about answers and time. This check is therefore not independent of
  the simulator's, and shares the product's encodings and its ledger for replay.
- **Faults last for blocks, not seconds.** P5 allows 30 s, for busy machines. A fault that healed after
  a few seconds could halt the chain for all of its length and pass.
- **Partitions by relays that stop reading.** They need no privileges, cut one direction or both, and close
  no connection. Unlike a real partition they lose no bytes, and a new connection gets its TCP handshake.
- **All validators register before the first proposal.** At `min_ready` 0.67, one without a key and a fault
  on another would be a halt that P5 allows, and that the checker could not tell from a bug.

## Results

Seeds 1 to 33, with 4 to 13 validators, `--seconds` 20 to 150 and the dev profile, on a shared 32-core
machine under heavy load. Three of them ran at once on the same two cores. Together they had 1,129 harms,
390 outages, 10,193 blocks, 1.39 million requests and 274,131 acknowledged transfers.

No run found a violation, so they led to no change in the product. A run's longest time with a quorum and no
new block was 2.9 to 5.6 s. Of that, 2.4 s can be the wait by which restarted nodes know a stall.

A check that finds nothing must be shown to work. Besides the doctored records in the tests:

| Fault | Reported |
|---|---|
| A node binary that takes exactly two thirds as a quorum, with 6 validators | P1 and P3 |
| A node binary that answers before it has caught up | Restarts, in each of 9 runs |
| A second node of four killed from outside | P5, naming the node |

## One runner

The runner above was later removed, since the [independent check](../check/README.md) had grown to do the same with a
judge that shares nothing with the product. What only the runner had went into the check:

| Kind | Moved |
|---|---|
| Faults | Torn disks; nodes that hear but are not heard; either key of a hybrid pair missing; different faults at once with an outage on top; operators who retry through them; faults around the first commit |
| Load | Transfers signed by another account |
| Rules | A transfer that met only `busy` never commits; an answer's readable fields are its receipt's; every mark of a lost record clears |

Two things were not moved. The runner read every body from every node and replayed it with the product's ledger; the check
has each node audited at depth `transfers`, which does that. And it recomputed readiness from the committed control messages.
The simulator still does so for the same ledger code, and the check holds each lock against the keys of the committee that
followed.

The check first had machines of its own, on a bridge, since Python cannot relay packets at the benchmarks' rates. It need not
relay them: `keyturn-lab bench machines` runs the check on the benchmarks' machines and takes its orders over a socket. The check
keeps only its disks that lose power, and so gains links with a delay, which the bridge could not give.

**Three faults that the check had missed** were tried against release 0.1, which has the bugs:

| Episode | Release 0.1 fails |
|---|---|
| Entry nodes cut off from their peers, but not from clients | Rules 35 and 36 |
| A damaged body of a finished epoch | Rules 13, 24 and 38 |
| A stale peer beside a wiped node | Rule 20 |

**Wrong guess.** The last episode first passed on release 0.1. A wiped validator waits for a quorum, so one stale peer cannot
mislead it. It takes that peer's word only if it is no voter in any committee that the two know, so the episode now rotates and
retires one of its keys first.

## Gateways, and the upgrade

The check recorded only clients that sign for themselves, while banks pay through gateways. A gateway signs its own orders, so the judge cannot replay them as it does the recorder's.

| Option | Why, or why not |
|---|---|
| Let gateways pay the recorder's accounts | The replay of rule 9 would meet orders that the record lacks |
| Two banks that pay only each other (chosen) | Their statements, read from nodes and proved, are all that the rules need. Each bank's payments and holds are the other's incoming ones |
| Put gateways on the emulated machines | It would need root. Relays cut their links on both kinds of host, and a disk image gives them power cuts |

The first runs found no wrong payment or answer. They found two smaller things in the product: a repeat of a payment from before version 5 can lack its height though no node has pruned it, where the description
said otherwise, and reading a hold that had ended grew slower with its age.

**Wrong guesses,** all in the check:

| Guess | What happened |
|---|---|
| A caller may hang up after 5 s, as the recorder does with nodes | On a machine that was short of cores, reading an ended hold took longer. 1,091 requests to end a hold timed out where 56 were answered, and the repeats added to the load. A caller that has timed out once now waits as long as the gateway may take |
| A wiped node archives from the first epoch up | One that starts from a snapshot goes from the newest down, and shows nothing as archived until it is done. The driver called it stuck after 60 of its 76 s |
| A node that votes again can be audited at once | It fetches the signatures of the blocks that it missed later, as documented. Rule 38 failed on one such block |

The check cannot share its cores. With a load average of 100 to 200 on 32 cores, nodes took 0.6 to 9 s to give their status, and all three networks of a whole check failed on time limits.

## Sixteen validators on too few cores

One run had 16 validators and 4,000 background transfers a second, on 32 cores with a load average of 75 to 200. It was ended by hand after both migrations, as were ten nodes' closing audits.
No block conflicted, and no acknowledged payment was lost. Three other rules failed, which held in runs of seven validators at the same time:

| Rule | Seen | Cause |
|---|---|---|
| 28 | In 1 of 42 exits, the log's last line was not the cause | The node had logged the cause. The thread that fetches the log of references then wrote one more line |
| 34 | One of 10 stops took 1.08 s, where 1 s is allowed | Probably the load |
| 57 | 6 of 14,985 payments waited 13 to 24 blocks, at least three of them within 6 s of the return from a power cut of all | Probably [a distrusted lane](bugs/distrusted-lane-shut-out.md) |

A second such run, with seed 20679, had a load average of about 30 to 50, its disks in memory, and neither fix. It ended by itself after 27 minutes, with 4,460 blocks, 40,710 recorded payments and 27 GB of files.
Only rule 28 failed, in 1 of 106 exits and by the same line. The slowest stop took 0.78 s, and the longest wait was 8 blocks. A start of that seed on a real disk was ended unjudged after 12 minutes, when its 31 GB had filled that disk.

**The last line.** The thread that reports a fatal error or a panic now locks standard error and never releases it. Stopping the other threads first could wait for ever on a failed disk, and a flag in the logger would miss a line that is already on its way.

## The whole check of release 0.4

`check/run-all` ran once on a release build of `cfd36ba4`, with seed 32309, and passed in 27 minutes. Its data lay in memory, and the simulator ran beside it on 5 to 12 cores.

| Run | Rules that held | Blocks | Payments | Longest gap | Longest wait of rule 57, in blocks |
|---|---|---|---|---|---|
| 7 validators from version 1 to 4 | 63 | 1,303 | 13,544 | 3.0 s | 2 |
| 7 from the real release 0.3 to version 5 | 76 | 2,323 | 27,499 | 5.3 s | 6 |
| 16 on hosts that lose power | 74 | 3,976 | 40,434 | 3.6 s | 4 |

### Two more runs on later builds

Neither passed as a whole. Both had seed 23794, and shared the 32 cores with the simulator and with builds, at load averages of 30 to 124.

| Build | Run | Verdict | Blocks | Payments | Longest gap |
|---|---|---|---|---|---|
| `eefd34d4` | 7 validators from version 1 to 4 | 62 rules held, and rule 77 failed | 1,541 | 13,091 | 6.2 s |
| | 7 from the real release 0.3 to version 5 | 75 held, and rule 77 failed | 2,877 | 27,994 | 3.8 s |
| | 16 on hosts that lose power | All 74 held | 5,167 | 43,320 | 3.7 s |
| `09cd1eb9` | 7 validators from version 1 to 4 | All 63 held | 1,651 | 13,638 | 6.4 s |
| | 7 from the real release 0.3 to version 5 | All 76 held | 3,077 | 28,663 | 4.6 s |
| | 16 on hosts that lose power | **Failed: its disks filled** | About 5,100 | | |

Rule 77 failed because [a hang-up stopped a gateway](bugs/hang-up-stopped-a-gateway.md). The second build has the fix, but its run sent no hang-up, so only the fix's own test shows that it works.
In a node, the builds differ only in when it skips a leader early.

**The full disks.** Each host's disk has 2 GB, and the load goes on while the driver audits the four nodes that have archives. Those audits passed, but took 382 s, in which the chain grew from 3.4 to 4.8 million transfers.
Seven of the nodes that keep all history then ran out of room, and each exited with that cause. The driver had not planned that fault, so it freed no room, and the chain stayed halted.
The audit of the store passed through block 5,099, in 829 s. Why it was so slow was not traced.

Every episode but the forger's had been played. But no node gave the closing statements in the halt, so the judge cannot tell from this record whether acknowledged payments were kept. The run was not repeated.
The check's disks left too little slack for a slow machine, and now have 4 GB. No rule bounds an audit's time, so one as slow would now pass.
It is still untraced. In three later runs with a light load, the store's audit of about 2,300 blocks took 4, 4 and 36 s. The driver itself serves that store, so a busy driver is a suspect.

## The check of release 0.4.1

Testers found old balances and old holds that the check had not, and a second reader found three gaps.

| Gap | Now |
|---|---|
| No full run rose to version 6, the default, or started there | The run from 5 rises to it after its last era, and then meets the forger and has its store audited. The run from 4 did so at first too, and passed from release 0.3, but that left those steps with no run on version 5. A fourth network starts at 6 on hosts that lose power. Raising first had been tried, and left no migration with power loss on version 5 |
| CI migrated no network of version 5 or later | A short run migrates on 5, rises, and migrates on 6. It passed nine times of nine, at load averages of over 200 |
| Only a restarted node's answers were held against the other nodes' heights, and with one block to spare | Rules 79 and 80 hold every node and gateway to the highest reported block |
| No rule bounded a gateway's time, once its callers waited for 55 s | Rule 78 has the callers' first limit of 5 s. A release build took at most 2.5 s in 1,015 calls. Debug builds on starved cores took up to 19 s, so the rule is timed |

Rule 68 stays timed. On starved cores a node archived an epoch in 2 to 30 s while the chain made one in 2 s, since that thread yields to all others. CI would fail at random.

**A try on a machine with a load average of 300** (seed 4101) showed little. The links of a network on loopback pass through the driver, which then got no status for up to 12 s at a time.
Both such networks got stuck, one with gaps of up to 40 s, and broke rules on time and progress but none on safety. The other two were ended unjudged.

**Two of the four networks then ran apart** (seed 4104), at load averages of 140 to 300. Each played every episode and held every rule that is not timed. Neither passed.

| Network | Held | Timed rules that broke |
|---|---|---|
| 4 on hosts, from version 6 | 74 | 34 (1.24 s), 68 (70 s), and 78 in 69 of 5,656 calls |
| 7 from the real release 0.3, then still raised to 6 | 75 | 33 (16 s), 34 (1.21 s), 68 (119 s), and 78 in 952 of 14,310 calls |

In the first, the slow calls were mostly look-ups at the dated account's gateways, while blocks kept their pace. Their median rose to between 2 and 5 s, and the lasting account's stayed at a second or less. Whether spare cores cure that is not known.

## The check of release 0.5

No whole run had passed since the closed network came. The last one, with seed 24758, had shared a machine whose load was over 150, and its eight broken rules were put down to timing.
These runs had ten cores to themselves, which they often filled, and their data in memory. **None passed as a whole.** Every one of full length is listed.

| Run | Build, seed | Network | Verdict |
|---|---|---|---|
| 0 | `b27529e9`, 19619 | All | Ended after 20 s, since the disk had 44 GB free and the check asked for 60 |
| 1 | `b27529e9`, 19619 | 4 on hosts | 85 rules held. Rule 78 broke in 5 of 4,446 calls |
| | | 7 from 0.4.1, closed | 82 held. Rule 51 broke, and rule 78 in 316 of 11,183 calls |
| | | 16 on hosts | Ended unjudged after 21 minutes, in the first of five audits |
| 2 | The same, with a stricter and quicker check | 4 on hosts | **Stuck: no copy of ten bodies was left.** Rules 13, 15, 62, 63 and 65 broke for the lack of them |
| | | 7 from 0.4.1, closed | 83 held. Rule 51 broke, and rule 78 in 10 of 5,437 calls |
| | | 16 on hosts | 85 held. Rule 78 broke in 102 of 8,937 calls |
| 3 | The same, with the plan mended | 4 on hosts | 85 held. Rule 78 broke in 51 of 4,387 calls |
| 4 | `b5b97620`, 8192 | 4 on hosts | 85 held. Rule 78 broke in 4 of 4,361 calls |
| | | 7 from 0.4.1, closed | 83 held. Rule 77 broke once, and rule 78 in 147 of 7,663 calls |
| | | 16 on hosts | 85 held. Rule 78 broke in 60 of 9,191 calls |
| 5 | `b2710ce3`, 6586 | 4 on hosts | **Passed,** with all 86 rules |
| | | 7 from 0.4.1, closed | 83 held. Rule 57 broke for 2 of 37,892 payments, and rule 78 in 20 of 7,952 calls |
| | | 16 on hosts | 85 held. Rule 78 broke in 20 of 7,925 calls |

The drivers of run 2 got their priority seven minutes in. Its backups, like those of the later runs, shared equal files. In run 1 that was done by hand.

### What broke, and why

| Seen | Cause | Whose | Now |
|---|---|---|---|
| After a power cut of all, one gateway answered no ISO 20022 message for 17 s (run 1) or 30 s (run 3), while it made plain payments | Some of its connections broke and one fell silent. A read then waited for the silent one, and never asked the others again. All messages share one read of the register or of the asset | Product | Both kinds of read ask broken links again. Run 4 had only the first half of that |
| Two payments waited 17 blocks, where rule 57 allows 12 (run 5) | Not traced. Both were sent to one upgraded node as a partition of 8 s ended, while three nodes ran release 0.4.1. One of those was killed 1.6 s later | Unknown | Open |
| A gateway exited with 1 on SIGTERM (run 4) | Shutting its runtime down cancelled a task that another awaited, which then panicked | Product | The runtime runs until the exit. No test provokes that race |
| Look-ups and old repeats at the dated account's gateways took over 5 s | They read its statement, which grows. With no `created` a look-up reads all of it, and its median rose from 0.1 to 3 s in 13 minutes. A replaced gateway reads all of it before it pays | Product | Open. An index would be a new design |
| All gateways were slow for 25 s while two wiped nodes caught up | On loopback every link passes through the driver's one thread. It fell up to 2 s behind: 5 statuses in 2 s in place of 120, and timeouts of 5 s that fired after 6 | Check | A timed run's driver gets the processor first. That took the slow calls from 316 to 10. But in run 4 it still fell 2 s behind while it served two audits from its store, and the slow calls of that time cannot be told from the product's. In run 5 it was 1.3 s behind during some of the upgrade's slow calls |
| Ten bodies were lost | The plan changed an object of the store, and 30 s later wiped both nodes that keep all history. The other two had pruned, one on the word that the store keeps a second copy. In run 1 a look-up had met the object one second before | Check | In just that case, the node with the archive must first serve and mend those epochs |
| A replaced holder got `not_permitted`, where rule 51 wants `missing_key` | A closed network refused it the read before the signing | Check | It reads with a present holder's pass, and must still get `missing_key` |
| The largest network would have taken over an hour | Its four audits came in turn while the load made the chain longer, and one process decoded all bodies | Check | The audits run at once, and eight processes decode. The whole check takes 30 minutes |

**Wrong guess.** The first fix for the silent connection was in the reads that ask nodes in turn, which had that flaw too. Run 3 led to the read that was really stuck, which asks all nodes at once.
That a connection was silent is inferred: in run 1, every waiting request ended within 50 ms of a reset of the gateway's links.
With one silent node and one that came back after a second, `account show` failed after 25 s before the second fix, and answered after 8 s with it.
In run 4, seven payments at a lasting account's gateway took over 5 s just after two power cuts. That fits this cause, and was not traced.

### Made as strict as it was

| Gap | Now |
|---|---|
| A run that closed first skipped the forger, since a wiped node knows no reader and gave no metrics | Its own validator's pass reads them. Beside release 0.4.1 the forger runs that release and rises to version 6: this one would never have voted on its genesis |
| Rule 78 counted a credit transfer's time only from its hold's end | Only the wait from the hold to its end is left out |
| The upgrade went in waves, and no node went back | Nodes upgrade one by one. Each wave then goes back after a clean stop, is needed for a quorum, and upgrades again |

**The laggard.** A validator that has missed its late-key window has no keys that count, so a closed network gives it only headers. Letting its old keys read would give a forger of them the ledger.
It does get back in, through another validator's node. But `key replace` at its own node waited for 120 s and named no cause. It now stops after 10 s and says what to do.
