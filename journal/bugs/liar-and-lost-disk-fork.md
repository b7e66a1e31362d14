# One liar and one lost disk forked the chain

**Found by** a reviewer of the design, and shown by a tester of its sites. The guarantees had admitted it, by counting the wiped node as faulty.

**How it showed.** Three of four validators settled a payment. One of them lost `data/`, and started beside the laggard and a second process of the liar.
Within four seconds it voted, and they committed another block at the payment's height. The one honest node that had the payment then stopped.

**Cause.** In a stall, a node with a lost record was held back only if a third of the weight *admitted* to lost records. A liar admits nothing.

**Fix.** A lost record never resumes by itself: see [the design and its cost](../forgetting-votes.md). A node that has resumed by itself also stops once
a peer shows a vote that it lacks. It used to mark its record and go on.

**Tests.** `one_liar_and_one_lost_disk_cause_no_fork`, `a_process_that_resumed_by_itself_stops_once_a_peer_shows_a_vote_that_it_lacks`, and the model's
scenario of a liar and lost disks in a stall. The old rule is kept as the planted bug `lost-record-resumes`.

**Why no check had found it.** The model and the simulator's judge both excused any node that had met a stall. Now they excuse only one that an
operator resumed, or whose rollback left no trace. Both also fail if a node that has all its votes is held back.
