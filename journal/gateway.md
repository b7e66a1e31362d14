# The gateway

**Problem.** The network settled 15,000 payments a second for its load generator, and none for a bank's core system, which speaks HTTP and JSON. To pay, a program had to sign Borsh and verify certificates.

**Decision.** `keyturn gateway` is a shell around a [teller](gathering-payments.md) and a light client. It stores nothing, since the chain refuses a repeat. It shares the node's HTTP server, which became the crate `serve`.
Callers act on a status without reading further, so 200, 404, 409 and 410 each need a proof.

| Question | Options | Chosen, and why |
|---|---|---|
| A node's refusal | Pass its status on; always 503 | 503. A node gives 410 for `pruned` and 404 for what it lacks, which a caller would read as "too old" and "unpaid" |
| A path with an unescaped slash, as `/v1/payments/INV/1` | The usual 404; 400 | 400, for the same reason |
| A dated reference that another `created` holds | 503, since it is not final; 409 | 409 `reused`. A 503 asks for a repeat, which pays again once the hold lapses |
| A `created` far ahead | Let nodes refuse it; refuse it before signing | Before signing. A signed order could take effect when its time comes, after the caller has heard 400 |
| An address that others can reach | Warn; need a proxy; speak TLS | TLS of its own, or an explicit option. The token alone spends the money |
| The cursor of incoming payments | A height; a name for stored state; the height, the running hash and a checksum | The last. Any copy takes it, and another account's is refused |
| A long statement | Stream it; cut it with a mark; refuse it | Refused unless the caller asks for parts, since a program that misses the mark would reconcile half a day |
| Proving "unpaid" | The statement; an index of the account's references in the gateway | [An index of the verified statement](proving-unpaid.md) |

## Joint accounts

The clearing house's issuer is a joint account, and so at first could use none of the issuer's routes.

| Option | Result |
|---|---|
| The gateway takes enough holders' wallets, and a `Payer` signs with each | **Chosen.** Every route works unchanged. One process can then spend alone, so its operator must name the holders |
| The gateway keeps drafts, and holders approve them over HTTP | Not built. Copies would have to share those drafts, and the command line has them already |
| It reads every wallet in some directory, so that a new holder needs no restart | Rejected. A stray copy of a wallet would end the control by two people, and nobody would have asked for that |

A teller tries again after `forged` only if its keys have changed. A holder's signature names all the holders, so the teller compares those too: the same two keys must sign anew once a third holder is replaced.

Holders in one token each have a login, and a login that keeps failing finalizes the library under the others. So logins take turns. That comes from reading the code: with Kryoptic, the test of this passed before the change too.

## Atomic bulks

The settlement of terms went the way of a signed draft, which reads a dated sender's statement first, and neither signs again nor proves `too_old`. An atomic bulk now goes the way of a single payment, but is signed only while none of its members has an outcome.

Some members can have an outcome while others show none. Either a reference was used apart from the list, or a node has left out a part of the list's own outcomes. So a 409 takes a proof that one of the others was unpaid in that block, and all else is a 503.

## Speed

[The record of 0.4](figures-of-0.4.md#the-gateway) has the runs. At 10,000 a second over HTTP/2, the callers' p99 was from 43 ms under `load`'s to 107 ms over it, and within 100 ms in 11 of 12 measurements.

**The roofline.** Two cores give 200 µs for each of 10,000 payments a second. The teller needs about 16 µs, which would allow 125,000. The gateway takes about 60 µs when it is busy, which allows 33,000, and that is where it saturated.
So the bottleneck is HTTP, and not signing. This is a profile at 5,000 a second, on a busy machine:

| HTTP/2 | Kernel | Allocating and copying | Tasks and timers | Routing | The client | JSON | Hashes and signatures | Other |
|---|---|---|---|---|---|---|---|---|
| 22% | 19% | 20% | 12% | 7% | 5% | 4% | 3% | 8% |

No function but the allocator's has more than 5%. A request lives for half a second and holds about 10 KB, so its memory has probably left the cache by the time of its answer.
A route that takes many payments in one request should come near the teller's cost. It was not built.

## A block's burst

Over HTTP/1.1 the profile is flat, with 38% in the kernel. But one block answers 5,000 callers at once, in no order, and those that had just missed the block before make the p99. So a teller now hands answers over oldest first, 48 at a time, and lets other tasks run in between.

In three alternate runs of 6 s on a shared machine, the callers' p99 lay 67, 340 and 27 ms over `load`'s before (762926fd), and −6, −3 and 29 ms after. One more run of each gave 44 before and 60 after.
The builds differ in their nodes too, and the ranges overlap, so this change's own gain is not established.

An end of a hold asked every node for its height and for the account, and the 257th caller heard "busy". It now takes one proof from a near node, and callers queue. A wait for incoming payments takes pushed pages, and a statement's times come as runs of headers. None of these was timed by itself.

## Holds

A hold and its acceptance had a p99 of 2.6 s at 3,000 a second, against a target of 1.7 s. No bulk can carry holds, so each hold and each acceptance had a lattice signature of its own.
A validator of one core then spent about 300 µs on each pair, which is 0.9 of its core. Acceptances come in one burst after each block, and so missed the next.

| Option | Result |
|---|---|
| Acceptances that arrive together share an atomic bulk (857d584b) | **Chosen.** On a busy machine, a validator's time for a pair fell from 300 to 235 µs, and the accepting gateway's from 450 to 280 µs |
| A bulk of holds | It needs a new protocol version |
| Learn of holds from the account's pushed statement, and not by one read for each | Not built. An entry lacks the hold's `until` and `terms` |

One acceptance that fails rejects its whole bulk. An acceptance has a random reference, so the others go again singly, one block later. A hold that is bound to terms always goes alone.

In three alternate runs the p99 was 3,288, 2,990 and 2,964 ms before, and 1,518, 2,759 and 2,334 ms after. The host withheld no processor time from the first pair of runs, and 16 to 139 s from each of the others.
So one run met the target, with little to spare. Later runs missed it until [the look-ups of holds shared requests](measuring-0.4.md#the-look-up-of-each-hold). The holds' own signatures are the largest cost that is left.

## 20,000 a second over HTTP/1.1

One run had a p99 of 13 s. The first guess was the limit on open files, and that did hide [a bug](bugs/gateway-cut-its-oldest-caller.md): the gateway cut waiting callers, and never said "busy".
Fixing it did not cure the run. In three alternate runs the p99 was 911, 6,969 and 1,387 ms before the fix, and 1,295, 11,780 and 6,115 ms after, with the same disturbances as above. A cost of the fix is not ruled out.

The cause is the processor. A request over HTTP/1.1 takes 85 µs, so 20,000 a second fill 85% of two cores. After any stall, callers open connections up to the limit, and a request then takes 103 to 143 µs, which two cores cannot keep up with.
The profile of that state is flat, with 6% in the search for a connection to close. The queue is bounded: in a watched run, at most 17,043 payments waited, 529 requests heard "busy", and memory peaked at 656 MB. The rest of the wait is in the callers' retries.

## After 43 million payments

[The gateway is no slower](figures-of-0.4.md#after-a-days-payments), even while it builds its index. That adds about 10 µs to the 77 µs of a payment, and 30 MB.

[An earlier run](measuring-0.4.md#a-days-orders) had the command line's cold start 56 to 101 ms slower, and a draft 26 to 35 ms. It timed one account before and after, while the machine's load rose. Timed in turns with a new network, the cold start is no slower.
A draft is 7 to 16 ms slower, with as many requests and as large a file. The guess was the chain's 200 epochs, but a checkpoint changed nothing, and an unused account on the old chain was as quick as on the new. That rest was not traced.

Making those payments showed a slow stretch of `keyturn pay`. It reads the whole statement while that has at most 32 entries for each row, since only the statement proves rows unpaid. With four files of 500,000 rows at once, a file took about three minutes at 12 to 15 million entries.
Past 16 million it asks the log, and a file took one minute, which is near the network's limit.

## Payers with no gateway

`bench serving` misses its target with 20,000 payments a second on 14,000 connections. A copy of the benchmark noted each payment's steps at its payer. These are the two runs in which the node got about two cores, in ms.

| Step | 50 payers: median | 14,000 payers: median | Their p99 |
|---|---|---|---|
| From due to sent | 1; 1 | 1; 1 | 5; 7 |
| Until the node has taken the request | 2; 2 | 5; 5 | 275; 255 |
| Until its block's time | 273; 258 | 230; 218 | 509; 508 |
| Until that block's first answer | 14; 11 | 86; 92 | 168; 173 |
| Until its own answer | 0; 0 | 80; 86 | 210; 205 |
| Until the certificate is fetched and checked | 1; 1 | 0; 0 | 153; 160 |

The answers of a block come all at once, and new requests and the certificate wait about as long as that burst lasts. A payer's clock cannot tell the node's queue from the benchmark's, but the benchmark sent on time.
In a profile of an overloaded run, the HTTP threads had 72% of the node's time, nearly half of that in the kernel, and no function had 3%. So there was no simple fix. Serving new requests before answers was not tried.

Six other runs had less of the machine. With 1.7 and 1.8 cores the p99 was 1.3 and 1.4 s. With 1.0 to 1.2, the node closed 10,000 to 17,000 connections, and 85 to 99.5% of the payments failed.

## What failed

- **A block's time seemed free**, since the light client had just verified that header. But it asks a node for a hash path to any header but its newest. A gateway that fell one block behind made one such request for each answer, and fell further behind.
  On a busy machine, 10,000 a second then got 474 answers a second, in 1.1 GB. Answers now share one look-up for each block (e4be082e). After that, a halt of 8 s under 6,000 a second filled the 32,768 places, memory stayed under 390 MB,
  and the backlog was gone within about 6 s. The two runs differ in rate and in the machine's load, so only the test of the count of requests isolates this change.
- The gateway also keeps freed memory for a minute, as a node does, because page faults showed in the profile of that collapse. Its gain was not measured by itself.
- The benchmarks' judge booked a dated account's opening to the lasting account of the same keys.

## Not done

- Two copies that get one payment at once can sign the same bytes, and both say that it is not `earlier`. Nothing on the chain can tell them apart, short of a nonce in each order. Nor would that let a caller count answers, since the one `false` can be lost on its way. The field is documented as one-sided.
- A hold is given in seconds and signed in blocks. After a change of the block time, its repeat is a `conflict` that names the hold itself.
- Two seconds after all nodes of a pruned network had restarted, one gateway answered 13 new dated payments with 503 `pruned`. That is safe, and its cause was not found.
- There is one token, so no caller can be limited to reading. A new token or certificate takes a restart.

**Tests.** `gateway::`, the guide's commands, and `the_chain_has_every_answer_of_two_dated_gateways_through_both_migrations`. The fuzz target `requests` ran 846,000 inputs in 150 s, and found nothing.
Its check of terms has run only on its seeds. 46,650 randomly damaged terms and issuer's orders, sent to a running gateway, each got an answer.
The 429 for payments and the parts of a long statement were seen only in a run by hand.
