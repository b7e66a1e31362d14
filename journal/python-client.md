# The Python client: speed, anchors and the wallet's cache

## Payments a second

**Problem.** With 64 threads the client made 27 to 46 payments a second. Each payment read the sender's whole statement
again, and fetched and verified three certificates.

Four validators, a block every 500 ms, a busy machine, one run a row. A thread waits for one block a payment, so 64 threads
cannot pass 128 a second.

| Client | Payments/s | CPU a payment |
|---|---|---|
| Release 0.1, 64 threads, 1,280 payments | 27 | 37 ms |
| The statement read once, and each header proved once | 79; 121 through nginx, a minute later | 10; 7 ms |
| `pay_many` of 20,000, each signed singly | 1,974; 2,451 through nginx | 0.4; 0.3 ms |

The two changes of the second row were not measured apart. The rows differ by the machine's load more than by the proxy.

## A node that drips its headers

A socket's timeout starts anew with each byte, and httpx has no limit on a whole request.

| Option | Verdict |
|---|---|
| An asyncio loop on a thread | Cancels cleanly, but callers' synchronous transports would stop working |
| A network backend of our own under httpcore | Does nothing for a caller's transport, nor for a name that never resolves |
| Each attempt on a thread that the caller may abandon | Chosen. A node with 16 abandoned attempts gets no more |

The same threads poll all nodes' heights at once, which a read of the present needs.

## Only the newest committee's certificates count

The client first kept a schedule of every committee since its start, and took a certificate from any of them. That lets a
forger of old keys show a running client a false old block. Now it keeps one committee and one header, and proves every
earlier block by a hash path. That is less state, and it is exactly what the anchor file holds. The cost is that a receipt's
file needs handovers that the client may never have fetched, so `receipt.proof` fetches them when it is first used.

**Found on paper.** A new checkpoint replaced the anchor as the starting point. If that checkpoint is classical and the
anchor post-quantum, a forger's short line of handovers was accepted, and a long one stopped the client with a conflict.
The handovers from such a checkpoint must now reach the anchor's committee first.

## The cache of used references

A reference that the cache loses is paid again, so damage has to be noticed.

| Option | Against it |
|---|---|
| A plain SQLite table | It has no checksums: a damaged page can drop a row in silence |
| One file with one hash | Each run reads all of it, 560 MB for ten million references |
| 4,096 buckets in SQLite, with their hashes in one checksummed row | Chosen. A look-up reads one bucket, and SQLite gives atomic writes and locks |

Before each use the cache is tied to a verified account by `entries_hash`, which catches a restored file and one from
another history.

With two million references the file has 120 MB, and opening it, adding one and finding one take 3.5 ms of CPU. Writing each
page of a statement at once would have copied a fifth of the file for every thousand entries, so a first reading writes 200,000
at a time.

## Wrong guess

A 404 for a block's evidence first failed the whole attempt, which then started again from the account. Behind a balancer
whose other node is always a block behind, each new attempt named a newer block and failed in the same way, for ever. The
request that failed is now repeated by itself.

## Repeating a paid list

**Problem.** A list that had been paid fetched one receipt a row. The cache knows each row's height and id, but not its outcome.

| Option | Verdict |
|---|---|
| Add the outcome to the cache | A new format, and a wallet on a pruning node could no longer read its old cache again |
| Read the sender's statement at each block that holds eight or more of the rows | Chosen. An entry and its id give the whole order, and `proof` fetches the receipt when it is used |

Repeating 50,000 rows through one local validator, on a machine with three times as many busy threads as cores, took 324 s and
247 s of CPU before (one run). It takes 5.7 and 6.3 s now, with 5.2 and 5.8 s of CPU. A profile shows no single cause for the rest.

## Living inside a server

| Fault | Cause | Now |
|---|---|---|
| Looking up 4,000 senders took 999 MB | Each sender kept a database in memory for ever | The last 32 stay open, and spill to temporary files: 51 MB |
| Ctrl-C paid the rest of a list | The standard thread pool finishes its queue before it lets an exception out | An interrupt cancels the call's deadline, which is checked again just before a request is written |
| A forked child hung | It inherited locks that other threads held, and shared the parent's sockets | Locks and connections are made anew when the process id changes. A hook at fork would miss servers that fork in C |

Making a whole new client in the child would be simpler, but with `remember=False` it would trust the first committee again.

## Following after a pruned entry

A page of a statement proved its start by the account's previous entry, so a quiet account was lost once that block was pruned.
Skipping the page while the account's hash is unchanged helps only until the next payment. So the reader now gives the node the
running hash that it has proved, and Python's cursor carries it. A new cursor below the tip still needs the previous entry: nothing
else proves that the heights between are empty.

## One record of signed references

The first version had its own append-only file with a running checksum. It was dropped for the command line's sorted runs: one
wallet serves both clients, and with two records each would repeat what the other had sent.

## The sent record

The cache keeps the hash that its orders lead to, and the receipts that have come since, in two more rows. A new field in its summary would have been
simpler, but release 0.2 would then take the file for damaged and delete it, and a wallet on a pruning node cannot read its history again.

| Wrong guess | Now |
|---|---|
| A late `since` is safe enough if a wallet also reads up to 10,000 entries before it | Strangers decide how many entries there are. Whatever is to be signed follows a search of the whole record, and only `forget` moves its start. A wallet with no directory kept that bound at first, and paid twice beyond it |
| A cache can be dropped before an earlier search starts | On a pruning node that lost a record which could not be read again. The first page is fetched first |
| A listed order's height can go into the record of signed references | No hash covers it. The first valid height of its id is used |

## Drafts

Writing a second client found three faults in the first one's handling of drafts, and none in the ledger's rules.

| Fault | Seen | Now |
|---|---|---|
| A holder drafts a *short* order for a joint account, dated far ahead, and another signs it. Told that it failed, the second drafts and pays it anew. Nothing voids the first, which wakes after the reference is released | The same reference was paid twice on a local network, through the command line alone | A holder of a joint account signs only long orders |
| `unpaid_through` is not signed. Raised, it hid the draft's own outcome | A paid draft was reported as void | Orders since that height count only if they lead from the draft's hash to the proved one. Otherwise the whole life is searched |
| An account that passed to another wallet's single key had no wallet with its id | `payment sign` refused the only holder | A wallet signs for whatever its keys hold |

Left: an offline holder cannot tell whether `after` is a hash that is still to come. A drafter who guesses the exact height of that holder's own later
draft could have both paid. Only a check against a node rules that out.

## Lists of payments

One local validator with a block every 100 ms, on a machine with three to four times as many busy threads as cores. Each figure is one run, in seconds of the
client's processor time, since wall times varied threefold with the load.

| Call | Release 0.2 | Before these changes | After |
|---|---|---|---|
| `pay_many` of 4,000 to 4,000 receivers | 0.75, with no check of receivers | 4.1 | 0.75 |
| `pay_many` of 4,000 to one | 0.78 | 0.85 | 0.43 |
| `pay_many` of 50,000 | 12.8 | 14.2 | 7.6 |
| `statement` of 50,000 entries | 1.1 | 1.7 | 0.5 |
| `pay` after 50,000 incoming payments | 1.1 | 0.07 | 0.06 |
| `pay` by a wallet with no directory, after 58,000 of its own | 2.2 | 2.7 | 0.45 |

The check of receivers took one request each, and a request costs about 1 ms in httpx. More threads cannot help with that, and checking only a sample would let a typo use up a
reference. So nodes now answer for 100 ids at once, and only those that the answer names are looked up singly, which keeps the rule that most nodes must agree.
It is a `GET`, since proxies often allow only known `POST`s. Against release 0.2 the client falls back to one request each.

The rest came from decoding a block's header and contents once for all its receipts, and reading neighbouring fields with one `struct` call. Together those took
the 50,000 from 15.0 to 9.9 s under a profiler. What remains is spread evenly. The binary form of submission would save the JSON, roughly a tenth by the profile, and was not tried.
