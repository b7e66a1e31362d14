# Answering only at the height that a node knows of

## The problem

A follower with one peer said `caught_up` at height 8 while it held verified headers up to 21. In that state it gives old
balances, and 404 for acknowledged transfers. A node counted as behind only when a third of the weight claimed to be four blocks ahead,
and a node with few links never hears that much weight. A standby had the opposite fault: only a node with no validator's id could take
the word of a few peers, so a standby never caught up.

## The options

| Option | Why, or why not |
|---|---|
| Not caught up whenever a header is above the ledger | Every node stores a header before it applies the block, so `/readyz` would fail for a moment at each commit |
| Only a tolerance of four blocks | Leaves up to two seconds in which an acknowledged transfer is "not found" |
| Have the executor tell the replica of new headers | The API can answer before that message is handled. The store's own height has no such gap |
| **Chosen:** the tolerance for readiness and submissions, and for reads a short wait for every known block | Probes are steady, and a read is exact. It waits only while a committed block is being executed |

The known height is the higher of the last verified header and a credible claim. A claim is credible if a third of the weight makes it.
For a node without keys it is enough that most of its peers do, since those could keep the chain from it anyway. Guests never count.

None of the options was timed.

## Followers of followers

Payments could be passed from follower to follower, but a guest's word on the height is worth nothing, so such a node could still not
say that it is current. It now names the cause and refuses at once, where it had let payments time out.

## What went wrong

The first test slowed the peer with `sync_mbit_s = 1`, and never met the fault: the backlog came whole, probably because a peer is charged
for an answer only after it is sent. The test now puts a thin link between the two, and fails on release 0.2 in the state given above.
