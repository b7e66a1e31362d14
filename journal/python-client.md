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
