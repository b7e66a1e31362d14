# Silence is no proof

**Problem.** Three testers got 404 `unpaid`, "the statement proves that none came from height 0", [for payments that had been received](bugs/received-payment-was-called-unpaid.md).
An account's index stored where it ended, but not where it began or what it had skipped. It was made for the account's own orders, so it rightly skipped blocks that held none. The look-up of received payments was added later, and took its silence for a proof.

A second problem had the same shape. A dated account's index has no heights and may have accepted holes, so no look-up could use it. Each read the statement, which [took up to 37 s](fault-runs.md#what-broke-and-why).

**Decision.** A search ends in an entry, in an `Absence` that names its heights, or in an error. A second index, `heights`, has a fingerprint and a height for each received entry, and for each order of a dated account.
Its manifest names one unbroken span. A search reads the blocks of its hits, and the statement outside the span. So a missing, short, damaged or lagging index costs time, and changes no answer.

| Option | Verdict |
|---|---|
| Add a first height to the old manifest | Release 0.5.0 could not read it, and would discard the index. At pruned nodes a dated index is the only guard against a retry with another `created` |
| Put a file with the first height beside the manifest | Release 0.5.0 deletes unknown files there. It would also skip blocks without updating the file |
| Move both old indexes to new directories | The same loss of the dated guard |
| Keep a list of spans | A hole comes from pruning, which takes all earlier blocks too. So an earlier span proves nothing that anyone asks |
| Build the new index forwards from genesis | After an upgrade the newest payments, which callers ask about, would be indexed last. It would also need a search for the edge of pruning |
| Begin at the present, and grow both ways | Chosen. The edge is where reading backwards stops, and a node with an archive lets it go on later |
| Stop writing received references to the old index | A gateway of 0.5.0 that shares the directory, or follows a rollback, would call new payments unpaid. They stay, and a hit there still gives `incoming` |

The new index gets each page that the old one reads, so a running gateway reads no entry twice. A stored span counts only once a verified page or state has the hash of its end, since its blocks may have been given up.

**What `/v1/payments` says if received payments are unknown.** Its `unpaid` is about the account's own orders, and `incoming` only warns a caller who has taken the wrong route. We considered 503 when the warning cannot be ruled out.
Then no account at pruned nodes could learn that its own payment is unpaid, and a large account could not after an upgrade, until all was read again. So the warning searches the index and about 16,000 further entries, and the message names the height that it reached.

**"Every node has pruned it"** is now an error of its own, `Gone`, which only the loop that has heard every node makes. Three places had told it from "some have" by the lack of a silent node, which missed one that refuses the client. One of them asked every node again for that reason.

**Costs.** Each indexed entry takes 20 more bytes and one more hash. An upgraded gateway reads its statement once more, and rests for a third of that time. While nodes cannot be read further back, it asks for one page every 20 s.
On a network that began before version 7, a name with a BIC is searched under about 2,400 spellings. None of this is measured at full size.

**Not done.** A page needs the account's two blocks before it, so a payment in one of the first two blocks after the pruned ones is unknown, unless it came with a message. A node would have to prove the posting of the first kept block.
A dated account's first start still reads its whole statement before it pays. The command line and Python do not use the new index.
