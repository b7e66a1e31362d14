# A client reports only what it can know

Release 0.3 gave several answers that a script would read as more than they proved, and left its strongest defence to an option.

## Busy

Under overload, 36,262 rows that `load` reported as `busy` were paid. A ticket counted a node as a holder only once that node's answer had begun.
An overloaded node begins late, so a resend could wait in its socket while the row was given up. A broken connection did not count at all.

A ticket now lists each request from the moment it leaves, and only that request's own "busy" takes it out. A counter was rejected, since a bulk's members can
return in several frames and would lower it twice. Reading the rest of the path showed three more ways to the same wrong answer:

- The check and the giving up were two steps, and the driver could resend between them. `withdraw_if_busy` does both under one lock.
- A proxy's 503 counted as "busy", but a proxy can also give it after passing the request on. For a POST it is now `undecided`.
- "Busy" for some members of a bulk cleared the whole bulk.

The published overload figures left the paid rows out of both the rate and the waits. They were withdrawn, and await an idle machine.

## A long order on a pruning node

The node said `out_of_turn` where its search had met pruned blocks. The plain fix, answering `pruned`, would have left the Rust client sending a void order for ever, since it took
`pruned` for a node's passing trouble. So the failover now ends on `pruned` as on a refusal, once it has asked the usable nodes, and the caller decides by proofs.
A client of 0.3 that gets the new answer for an order which it could not rule out beforehand waits until its timeout.

## Receipts

A receipt proves an outcome, and a merchant asks whether it was paid. Both clients now fail on a rejection by default, and compare the receiver and amount if those are given.
Requiring the two was rejected: the same command checks blocks and changes of keys.

## A backup before a rekey

The choice was how the second step finds the keys of the first. A note in the wallet would let a plain `account rekey` take them. But whoever rekeys after a theft
would then get keys that the thief has, and a restored backup would bring a stale note. So the second step names a fingerprint, and the wallet keeps no state.
It can also run from the backup, which shows that the backup works.

## Which checkpoint a node writes

| Block | For | Against |
|---|---|---|
| The node's tip | It needs no search | No two operators' files are equal, and each voids other receipt files |
| The first hybrid block | It has post-quantum signatures | A checkpoint's signatures are never read, and that block's receipt files would be refused |
| **The last classical block** | It is the same on all nodes, and names the hybrid committee. Exactly the classical certificates stop counting | |

A node finds it in its stored eras once a second, so one that upgrades long after the handover writes it too, and a failed write stops nothing.
At first a node also read the file at every start. The test that damages each file of a home showed the cost: a flipped bit in a file that it did not need kept a validator down.
So a node with a post-quantum anchor does not read it. For every other reader, a damaged file is an error.

## Connections

A request that timed out left its HTTP/2 connection in the pool, so every retry met the same stalled one. Pings end it after 25 s of silence. They wait that long
because a ping queues behind a thin uplink's uploads.

The first guess for a dead address that cost 30 s was the HTTP client, but that divides 5 s among the addresses. The signer's link gave each address a whole 30 s.
The HTTP client has a lesser form: a probe gives up after 2 s, before the second address is tried. `hyper-util` 0.1.23 can race the addresses of one family, but `reqwest` 0.13
has no setting for it. So the crate `dial` races them for both, and the HTTP client's resolver returns the winner. That costs one more connection, only for names with several addresses.
Links between nodes are unchanged: they already take the next address after each failure.

## A resend at the end of a run

Once a send counted from its start, `load` reported a row as `unanswered` if the run ended while its resend was on the way to a busy node. `only_a_bad_receipt_fails_a_run` so failed in one of five runs.
`load` now waits up to half a second for such an answer. A receipt that comes in that time still does not count.
