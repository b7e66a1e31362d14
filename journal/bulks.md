# Bulks, and signatures that stand apart

**Problem.** A payment from a lattice account carries 3,309 bytes of signature and takes 52 µs to verify, against 64 bytes and
4 µs. At 3,000 a second that is 1.6 PB in five years, in every body and every receipt. One signature had to cover many payments,
with no second kind of payment for banks to reconcile, and with the bytes of versions 1 and 2 unchanged.

## How a bulk travels

These were compared on paper, by what each would change.

| Option | For | Against |
|---|---|---|
| A new type beside `Transfer`, in a second list of each batch | No order is ever a bulk | Batches, forwarded bundles, the lanes' queues and the API's request all get a second form, and one sender's single payments and bulks lose their order |
| Expand a bulk into members on arrival, each pointing to the shared signature | All code stays per payment | A lane that cuts between two members sends the signature twice, and every step pays per member what it could pay per bulk |
| **One more action of an ordinary transfer, which only the body expands** | Everything before execution carries it unchanged, and everything after sees only ordinary orders | The type `Order` allows a bulk where none may be, so replay refuses a body that lists one |

The index, statements, redo and proofs needed no change at all.

## Where the signatures go

A version 3 body lists bare transfers, and has one witness for each signed transfer. The leaf of a transfer is computed as before,
so a receipt keeps its encoding, and only its contents are longer. Bodies and contents say which form they have, by a count of
control messages that no old block can hold. So no decoder needs a schedule, and stored bodies need no migration.

A bulk whose member is dropped could have been dropped whole. Then a client that resends a file with its rows regrouped would
stall on every bulk that has one paid row. So members drop singly, and the witness keeps them for the audit.

| Bytes of body a payment, with a million accounts under a Zipf law | |
|---|---|
| Ed25519, singly, 15,000 a block | 244 |
| Lattice, singly, 2,000 a block, 100,000 accounts | 3,496 |
| Ed25519, bulks of 16, 50,000 a block | 142 |

## What the review found

The rules were attacked on paper before clients were built on them. Exactly-once held for singles, bulks, repeats inside a bulk and
across the activation. Three things did not look as safe as they had.

- **A dropped member is published, still signed.** If the bulk outlives the hold on that reference, any reader of the chain can send
  it again and have it paid twice. A single transfer in the same position is answered with its receipt and never leaves the entry
  node. The rule that prevents this is the client's, and the chain cannot enforce it: dropping the bulk today does not stop its
  replay tomorrow. Admission now refuses such a bulk, so a client's mistake is not published.
- **A member is 56 bytes in a batch and up to 180 in a body**, and holds a reference for ten minutes. A limit on bytes alone would
  have let a block hold 600,000, and its body outgrow what sync takes. Hence the limit on outcomes.
- **Limits that are taken in order favour the first lanes.** A limit for each batch cannot be a rule of execution, because an audit
  sees the body and not the batches, and could not tell why a member was dropped. It is left to the leader's choice of batches.

Openings past a block's limit are dropped and not rejected. A rejection is final, and would burn a reference for no fault of the
sender.

## Dropping old signatures

`retention.signature_blocks` writes an old epoch's bodies anew, with each block's witnesses replaced by their tree. A second set of
files for the witnesses would have made that a deletion, but would cost every node a second write and sync for each block, for an
option that is off by default.

A pruned body fits its header, which nearly became a hole: a peer could have sent pruned bodies to a node that was filling in its
history, and that node would have stored them and lost its signatures without a sign. So sync neither serves nor takes them.
