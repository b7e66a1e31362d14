# The promises of release 0.5, checked from outside

Credit transfers, one name for a payment and closed networks are new in 0.5, and those who built them also wrote [their rules in the fault check](../check/PROMISES.md).
So a model that wrote none of that code made a second recorder and judge from the documents alone. They share no code with the project, and are not part of it.

**On `b2710ce3` all 47 rules held.** On an earlier build they found [three wrong answers](#what-it-found), which are fixed. No record had a loss, a double payment or a leak.

## The record

| | Seed 41 on `b2710ce3` |
|---|---|
| Network | Four validators of equal weight on one machine, of which one prunes. One follower is a reader, and another has no keys. Blocks take 200 ms, and the protocol version is 7 |
| Changes | It closes at height 220, turns hybrid at 440 and lattice-only at 740, and ends at 1,021. A bank changes its keys, another its message key, and a reader is removed |
| Banks | Four, each with two gateways. One is dated, and one has no message key. They have 4 s to accept. Callers hang up, race both copies and resend up to 70 s later |
| Load | 3,630 credit transfers, beside plain payments, returns and recalls. `keyturn load` adds 1,500 payments a second |
| Faults of nodes | 5 power cuts of all but the keyless follower, three of them around the activations. 6 other halts, 3 wiped disks, 2 old disks, and 10 kills, pauses and bad links of one node |
| Faults of gateways | 76 kills, stops, pauses, lost caches and cut links, which overlap those of nodes |

A power cut shuts down the ext4 image of each node's `data/` with no flush, and each cut was seen to lose an unsynced file. The judge decodes the final chain, verifies every certificate, and works out every balance from the orders.
It holds each answer against that. Each rule can fail: it caught all of 68 changes to the record of seed 8, and each rule has at least one.

## The five promises

| Promise | Tested | Verdict |
|---|---|---|
| [P1](../docs/guarantees.md#p1-one-chain): a quorum's certificate under the height's schemes, and one chain | 1,021 certificates, 17,670 comparisons of hashes and heights, 11 halts in which the chain stood | Held. No validator lied |
| P2: an acknowledged payment is never lost | 3,037 receipts of banks and signed orders, 282,250 of the load, and 4,319 `ACSC` | Held |
| P3: verifiers agree, and refuse other schemes | 5 nodes' audits beside the judge, and 110 receipt files. 48 certificates were signed anew with the true keys: the 12 with the right suite and a quorum passed, and the other 36 did not | Held. Whether a node refuses such votes is not tested |
| P4: all switch at one height, and only with enough keys | 5,005 reports of a block's suite, and 6 handovers. With half of the keys registered, the switch waited for three epochs. It then came with one validator late | Held |
| P5: blocks keep committing | Every gap between blocks, and 15 faults of one node. The longest wait with a quorum was 2.8 s. No node needed an operator | Held |

## Credit transfers

| Promise | Tested | Verdict |
|---|---|---|
| Both banks end with the ledger's status | 3,630 transfers: 2,267 settled, 679 declined and 684 expired. 249 were open during a gap of over 2 s | Held |
| The payer's status and reason are true and final | 7,382 statuses | Held |
| The paid bank gets the final status | 5,742 answers, of which 819 gave `RJCT` to an `ACCP` | Held |
| A hold ends once, is accepted only by its deadline, and expires only after it | 3,630 holds, by the deadlines in their blocks. The chain rejected 183 acceptances as late | Held |
| The inbox gives each message once, in order and as it was sent | 10,682 messages, with one cursor over both copies | Held |
| No message is missed in silence | Two inboxes were read again from the start, for 6,390 messages. One had changed its key. The other names only the node that prunes, and it stopped and then named the gap | Held |
| A payment is returned once, and only if it has settled | 374 returns and 1,738 answers, with races and amounts that are too high | Held |
| A recall or its answer is delivered once | 1,228 `ACTC`, for 761 messages | Held |
| A pacs.028 is true | 2,111 final statuses | Held |
| A disclosed message verifies, and a changed one does not | 110 of each | Held |
| No node has a customer's name | Every disk's whole image, also before each wipe, and every log and other file. 4,959 letters were padded, incompressible and free of known text | Held. The search found a planted name. It says nothing of the cipher's strength |

## Payments and their names

| Promise | Tested | Verdict |
|---|---|---|
| A payment is made once | 13,009 orders and references of banks | Held |
| A name pays once, in any spelling and by any route | 735 names, each asked for by two or three different requests | Held |
| A gateway orders only what it was asked to | 9,740 orders | Held |
| Conflicts and look-ups are true | 2,129 checks of a 409, and 878 look-ups | Held |
| Balances, statements and incoming payments are the ledger's | 355 reads, and 4,928 payments by cursor | Held |
| Each request that is repeated gets a final answer | 10,396 | Held, but for returns of payments that never reached the chain as holds. Those stay at 503 `unknown` |

## The closed network

| Promise | Tested | Verdict |
|---|---|---|
| Nobody sees what does not concern them | 2,346 reads of 17 routes. They came with no token, a false one, another node's, another account's, replaced keys' and a removed reader's | Held |
| Parties and readers see what is theirs | 1,100 reads | Held |
| A follower with no keys gets no blocks | It stopped at the closing. Its disk had none of the last references, which the reader's disk had | Held |

## Not tested

- Lying validators, nodes and banks, wrong clocks, signers, archives, TLS, and more than four validators.
- P6, P7, the bounds on the state, and any limit on speed. [The fault check](../check/README.md) does time a gateway's answers, and this release fails that rule.
- Protocol version 6 and the raise to 7, and networks of earlier releases.
- Member ids as agents, `INST` and `RjctTm`, a pacs.002 for many transfers, a rejected return, a message with a `problem`, a lock, and a moved agent.
- Holds with no message, terms, atomic bulks, issuers, suspensions and joint accounts.
- The libraries, and the command line's payments but for `load`.

## What it found

| Wrong answer on `b27529e9` | Seen | Now |
|---|---|---|
| A pacs.004 that named an open transfer by its UETR or `TxId` got a final 400, where one with the inbox's id got 503 | 38 times in three records | 503 `unknown` |
| A look-up or a repeat under another spelling gave that spelling's `reference`, which no statement has | 268 times | The order's reference |
| At nodes that prune, a dated payment's repeat under another spelling got 409 `reused`, though its `created` was the same. A caller who then took a new reference would have paid twice | Twice | 503 `pruned` |

| Seed | Build | Credit transfers | Rules that broke |
|---|---|---|---|
| 3 | `b27529e9` | 1,264 | Those of the first two answers |
| 2 | `b27529e9` | 3,062 | Those of all three |
| 5 | `b27529e9` | 1,477 | Those of the first two |
| 8 | `b5b97620` | 1,531 | None |
| 41 | `b2710ce3` | 3,630 | None |

The third answer showed only because two requests happened to have the same millisecond as `created`. The recorder has since sent that on purpose.
The fix of the first has a price: no node can prove that a payment was never made, so a return that names none is never refused for good. The recorder gives such a return up, and the judge checks that it names no hold.

## The simulator, the model and the planted bugs

Seeds 200,000 to 219,999 ran on b5b97620, whose nodes are the release's. **Six of them failed.** Three were faults of the judge, which now passes them. The other three break P5, lose nothing, and are [known issues](../docs/known-issues.md).

| Seed | It reported | Cause |
|---|---|---|
| 200198 | P4: a decline by the wrong keys | The judge did not know that a postponed proposal replaces keys too |
| 206282 | P1: a block that the judge did not know | The last audit fell between a disk's sync and the news of it |
| 214317 | P4: ready with no log of references | The judge looked at the log a moment after the report |
| 205507 | P5: a needed validator is held back | [A handover can seat a former process](bugs/handover-seats-a-former-process.md) |
| 206370 | P5: slow blocks | [A lost link beside two wrong clocks](bugs/one-lost-link-slowed-blocks.md#still-open) |
| 218407 | P5: nodes still lack bodies | [Signatures wait out a backlog](bugs/signatures-wait-out-a-backlog.md) |

The full model check passed on b2710ce3. Of the 152 planted bugs, seven were at first not caught, since their patch no longer built or their test no longer met them. All are caught now.
The model does not catch `never-echoes`, as its patch had claimed, so a story does. The model holds without that voting rule.
