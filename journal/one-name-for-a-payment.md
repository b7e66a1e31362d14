# One name for a payment

This describes release 0.5.0. [The names of a payment](the-names-of-a-payment.md) has since changed the search for rare spellings, and how long claims last.

A trial of release 0.4.1 as a member bank found four faults with one cause: five places derived a payment's name, and each guarded against the others.

- The memo of a pacs.008 had an unsalted hash of the customers' names and IBANs. A reader with no wallet found one person's salaries.
- That mark covered either `EndToEndId` or the customers. A second creditor under one `TxId` and `EndToEndId` got `ACSC`, and was not paid. So did a transaction whose reference a JSON payment had.
- Only the gateway knew that `AAAADEFF/TX-1` and `AAAADEFFXXX/TX-1` are one name. The command line and the libraries paid both, or showed [the claim](claims-of-transactions.md) as a rejected payment.
- The gateway's guard read every node's log twice for each request with a slash. At 1,000 a second, `inv/7` waited 48 s.

## The name

The crate `names` and Python's `references` now say what a text names, and both are held to `golden/spellings.json`. The run that signs applies it, so no route has a guard of its own.

| For another spelling of a transaction's name | Verdict |
|---|---|
| Hash the right spelling in its place | A gateway of 0.4.1 beside it hashes the text as given, so a retry there pays again |
| Pay it after a read, as 0.4.1 did | A read misses an order that is under way, and the transaction cannot look for all 2,304 spellings afterwards |
| Refuse it at once | Its caller mends the text of a payment that is made, and may pay again |
| Look it up, and refuse it if it is unpaid | Chosen. No new order has a wrong spelling, so only earlier releases leave any |

Only a BIC with a real country makes a text such a name. That spares `inv/7` and `invoices/7`, though not `customer/7`, which would be a bank in Oman.
A member id looks like any word, so its other spellings are ordinary references. The one in its message is still claimed, and clients follow a claim to its transaction.

We first left it at that, and so brought in a double payment: JSON `alder/7` paid beside a pacs.008 of `ALDER`, which release 0.4.1's read had caught.

| For a member id | Verdict |
|---|---|
| Claim the small letters too | Built, since only a claim stops a payment that is under way. Alone, it misses `Alder/7`, and all that earlier releases have paid |
| Look for the name in capitals, and read its memo if it is there | Built. The index answers for a whole bulk, as it does for a BIC. A pruned block leaves the memo unknown, and the text is then refused |
| Mark each member id on the chain once, and then refuse its other spellings as a BIC's | No claim for each transaction. But a bank's working references would be refused from the day of its first pacs.008 |

## Finding the other spellings

| Option | Verdict |
|---|---|
| Ask every node's log for each request | This was the fault. A node answers "absent" only after its read barrier, and the slowest node sets the pace |
| Ask the log once for each bulk | Three look-ups for each payment at every node, and a liar can hide an entry. It remains for an account with no index, and waits for half the nodes |
| The account's index as it is, up to 2 s old | It misses what a gateway of 0.4.1 has just paid, which that release's read found |
| The index, brought up to the present | Chosen. The gateway reads its statement anyway. Bulks that wait together share one proof of the account, from the quicker half of the nodes |

A lasting account's index lived only on disk, and a dated one's in memory too. Both now use the latter's code, and no search waits for a write.
A spelling in quotes needs no present index from protocol version 6 on, since release 0.4.0 cannot follow that. So a plain payment on an upgraded network waits for no read.

The index also has the references that the account has received, so that a look-up calls none of those `unpaid`. Release 0.4.1's lacks them, so the new one has another directory. It starts from the old one only if nodes have pruned the statement.

## Rare spellings

Earlier releases hashed a text as it was given, so `AaaaDEff/TX-1` and `AAAADEFF / TX-1` are payments of their own to the chain. A transaction at first looked for its BIC only in capitals and in small letters, and paid those again.

**No search finds every spelling.** An order has the first 16 bytes of its text's SHA-256, and neither a block nor a wallet keeps the text. So the only test for a spelling is to hash it.
A text may have any number of spaces on each side of the slash, and no release limited its length. Whatever finite list is hashed, a payment with one more space is not in it.
Without that test, it cannot be told from any other payment of its amount to that bank, and refusing all those would stop each second rent.

The cases are finite: a head office has 256 of eight letters and 2,048 of eleven. The list has all of those, and in capitals and in small letters up to three spaces on each side. That makes 2,367 hashes.
Each way to place spaces would add 2,304 more if it came in every case.

| How to try them | Verdict |
|---|---|
| Ask the log | 24 million look-ups a second at each node for 10,000 payments. It remains for a statement that is pruned, or that a gateway is still reading, and for a few payments in Python |
| Ask the account's index | A second hash and a page of a file for each |
| Keep the references in memory that an earlier release can have misspelt | Chosen. Those are the *plain* payments, which have no transaction's mark, up to one window into protocol version 7. They get a directory of their own, since release 0.4.1 writes to a dated account's index too |
| Hash only if a plain payment has the same amount | Chosen too, since a resend has its first amount. An account that sends only pacs.008 hashes nothing, and neither does a network that began with version 7 |
| Leave out what this process has paid | It would spare a benchmark, and no bank with two gateways or with a past |

Where a plain payment has the amount, the search takes about 0.25 ms. That is the price of the fix: at 10,000 a second, a gateway then needs 3.9 cores in place of 1.5 for JSON, and 5.0 in place of 2.6 for a pacs.008.

The search only finds names. If it finds one, the run makes its usual checks again with that name, so no route has a rule of its own for it.
Python's dated accounts had looked for no other spelling at all, not even the BIC in eight letters. They now get the same search.

## Speed

`scripts/bench-names.py --seconds 10` offered 10,000 payments a second to one gateway, each pacs.008 with one transaction. Four validators, the gateway and the callers shared eight cores of a busy machine. These are single runs, and each cell has the median and the p99 in seconds.

| Reference | Directly | `--upgraded --slow-node` | `--upgraded --proxy` |
|---|---|---|---|
| JSON, a UUID | 0.39, 0.60 | 0.38, 0.63 | 0.37, 0.66 |
| JSON, `inv/…` | 0.39, 0.59 | 0.37, 0.58 | 0.40, 0.62 |
| JSON, `BIC/TXID` | 0.38, 0.59 | 0.38, 0.58 | 0.53, 0.75 |
| pacs.008 with a UETR | 0.39, 0.59 | 0.41, 0.61 | 1.64, 1.89 |
| pacs.008 with none | 0.98, 1.18 | 1.11, 1.32 | 1.37, 1.81 |

Every payment settled, and the proxy refused nothing.

The last row did not hold at first. A gateway takes 20,000 open transactions, so it refuses some once they wait 2 s.

| Step | Paid of those offered | Median | Cores |
|---|---|---|---|
| The index alone | 82% | 1.80 | 4.8 |
| A message of up to 8 KiB is read, planned and answered on its own thread. Three hand-overs took a quarter of the processor | 87% | 4.05 | 2.7 |
| Messages share the read of their asset's terms, where each had queued for one lock | 75% | 2.11 | 2.3 |
| The index is brought up to date while the claim is under way, and the content takes fewer allocations | 100% | 0.98 | 3.7 |

The machine's load differed between these runs, and the last also had newer nodes, so they show no step's gain exactly. We first blamed the lock, and then the processor.
At 8,000 a second half the cores were idle and all was paid in two blocks. Above that, the read after each claim probably made its transaction miss the next block.

A dated account's gateway also searched its index once for each message, so that `reused` could say that nothing was sent. A message of one transaction now leaves that to its bulk.
With `--dated`, on cores that were shared with other work, that took the share that was paid from 79% and 42% to all, at a p99 of 0.63 s with a UETR and 1.77 s with none. An earlier run of the old code paid 100% and 96%, at 3.1 and 12 s.

No run was longer than 15 s. A search reads a page of each of the index's files for each spelling, so it costs more in an old account. That was not measured.

### Refusals behind the proxy

One run of `--seconds 15 --upgraded --proxy` on a busy machine gave 429 to 18% of the pacs.008 with no UETR. We first suspected the proxy, but it refused nothing, and on eight idle cores the same build paid all, at a p99 of 1.1 s. It did so on four too.
Eight busy loops on the eight cores brought the refusals back. Such a transaction takes two blocks, and each block that it misses adds half a second. At 2 s the gateway is full: it takes 20,000 transactions, and that machine allowed it no more open files.

The search for other spellings came between the claim's block and the transaction's signature. It reads pages of the index, and waits for a statement that nodes serve at a tenth of a busy core.
It now runs while the claim is under way, which also replaced the early reading of the index. These are single runs beside the eight loops, and the new build has other changes too.

| Build | Refused | Median | p99 |
|---|---|---|---|
| The search after the claim, three runs | 22%, 22%, 16% | 1.98, 2.20, 1.94 | 2.85, 2.77, 2.93 |
| The search beside the claim | 8% | 1.67 | 2.15 |

A shorter run of the old build refused nothing, so the spread is wide. In it, raising the priority of the nodes' reads made no clear difference.
Beside the loops the gateway gets 1.8 cores, and it uses 2.6 when it can. So what remains is probably a lack of cores.

On eight idle cores, the new build paid all 150,000 of each kind with `--upgraded --proxy`. Every payment has the same amount, so the two kinds with a BIC try all rare spellings.

| Reference | Median | p99 | The gateway's cores |
|---|---|---|---|
| JSON, a UUID | 0.33 | 0.55 | 1.1 |
| JSON, `inv/…` | 0.33 | 0.55 | 1.4 |
| JSON, `BIC/TXID` | 0.39 | 0.64 | 3.9 |
| pacs.008 with a UETR | 0.38 | 0.58 | 2.4 |
| pacs.008 with none | 0.98 | 1.13 | 5.0 |

With `--upgraded --slow-node`, the build before both changes paid all on idle cores, at a p99 of 0.54 s for `BIC/TXID` and 1.10 s with no UETR. The new build's three such runs shared their cores with compilers and tests.
It refused 26%, 20% and 2% of `BIC/TXID`, and 35%, 60% and 26% with no UETR, but nothing of the kinds with no BIC. The gateway got about three cores, where it needs four to five. On 20 idle cores b27529e9 then paid all five kinds beside the slow node, at a p99 of 0.55 to 0.69 s, and 1.12 s with no UETR. That kind took 7.2 cores.

## The commitment

| For the memo | Verdict |
|---|---|
| Keep the short mark, and key it | Eight digits are too few for version 7, whose receiver checks a message against the commitment |
| A new sign before the hash | Release 0.4.1 then fails to read the memo, and calls any transaction of that amount and receiver settled |
| `#` and 32 digits | Release 0.4.1 takes that for another `EndToEndId`, and rejects the resend of a paid transaction with no UETR |
| `~` and 32 digits | Chosen. Release 0.4.1 cannot match it, and answers 409 |

The salt is an HMAC of the sender and the reference under the bank's secret. So every copy of a gateway makes the same order, and showing one salt opens no other commitment.
A secret that derived from the account's keys would change with them, and keys in a token give none.

The commitment covers every element but a listed few, so an element that a later ISO version adds is covered too. The settlement date was the hard case. A bank may date a resend anew, but a `TxId` need be unique only for a time, and next month's rent can differ in nothing else.
So the date is free under a UETR, and covered without one. The wrong guess then costs a 409, and never a wrong `ACSC`.

Only another amount still gives `AM05`. Release 0.4.1 also rejected another bank, which took the directory to judge. Any difference may be a mended field of a paid transaction, and a bank refunds its customer on `RJCT`.

## What remains

- A mark of release 0.4.1 that matches keeps `ACSC`, since each resend across the upgrade would otherwise get 409. It still covers too little, and the memos that it wrote stay public.
- A text that an earlier release paid with over three spaces on a side of the slash is missed, and so is one with both a space and a BIC in mixed case. [No search can be whole](#rare-spellings).
- Claims double the orders of a transaction from a head office until one window after the start of protocol version 7, which shuts out the clients that pay under any spelling.
