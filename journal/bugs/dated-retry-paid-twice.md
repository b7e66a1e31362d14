# A dated account's retry with another time paid twice

**Found by** a reader of the manual, which stated it. A retry with a new `created` got 409, and the same request paid a second time after the window. So did a retry as a pacs.008.

**Cause.** The chain forgets a dated reference by design, and the gateway kept none.

**Fix.** The gateway follows the statement, and keeps two fingerprints of each order: one of its reference if it took effect, and one of its reference with its time.
It refuses a payment that has the first and not the second. So a true repeat needs no read, and keeps its answer even if release 0.4.0 paid its reference twice.
The index may lag by a quarter of a window, since the chain covers that span. With the default window, no payment waits for a read.

| Option | Verdict |
|---|---|
| Remember the requests that got 409 | It misses a first retry that comes late, and other copies |
| Send dated payments as lasting ones | Nodes would then keep every reference, which dated accounts exist to avoid |
| Use the index of look-ups as it is | One process extends that under a lock. A paused copy would stop the payments of the others |
| Refuse to pay if any of the statement is pruned | Rejected at first, since no new gateway could serve an old account without an archive. Chosen later, with an option that accepts a hole once |

**Cost.** Each copy reads the whole statement, and keeps 16 bytes a payment. The first start takes as long as that reading. Each payment reads a few pages of each run of the index. The effect on the gateway's rate is not measured.

**What the first version missed.** A tester of payments got two double payments from it. It took one node's `pruned` for final while another was down. And it began at the first page that a node could prove, which lies after the account's first two kept blocks.
It now waits for every node, and reads whole blocks up to that page. For a quiet account, that can be all the blocks that nodes keep.

**What the second version missed.** It left the command line and the libraries out, and it skipped pruned blocks with a warning. Testers got holes from a node that refused the gateway's password,
from one that was refilling a new disk, and from a stop, which lost the last twelve seconds of payments. Each hole paid a retry twice.

**The present fix.** The check is in the client's one path to a signature, so transfers, files, drafts, tellers and the gateway all have it. Python keeps the same index in SQLite.
A hole now stops the payment. The rises of the account's floor show which heights can hold its orders, so pruned blocks outside those are no hole. A run, and a gateway that stops, store their own payments before they end.
`--allow-pruned-references` accepts a hole, and only if each named node itself says `pruned`.

**Its cost.** A program can no longer use one dated reference for many payments. A machine's first dated payment reads the whole statement, and each later run makes up to four more reads. We have not measured that.
A machine that is away for longer than its nodes keep blocks may need an archive or the option.

**Tests.** All of `wallets/redated.rs`, `a_dated_retry_with_another_time_or_route_never_pays_at_any_copy`, `a_copy_that_is_stopped_keeps_its_last_dated_references`, and Python's `test_a_late_retry_with_another_time_is_no_second_payment`.
