# A wiped node fetched less than it should keep

**Found by** a tester of disks, and one who followed the leads.

**How it showed.** Replacing each disk in turn lost receipts in three ways. With `body_blocks` below the window, a node never fetched the window. With `signature_blocks` everywhere, no peer would serve an old body.
And one lost body on the only keeper kept out all older ones.

**Cause.** Pruning, fetching and gaps each had their own rule for the first height. A peer named only its newest run of signed bodies, and backfill wanted only the heights just below its own.

**Fix.** `Proofs::first_kept` is the one rule. Backfill takes the newest run that it lacks and that some peer offers, with signatures if anyone has them. Where peers' newest runs do not cover what it lacks, it asks for their whole stock.
It takes an unsigned body only below its oldest snapshot, since a start executes those above. Peers that have failed count only if no other offers anything, so a false offer holds up nothing.

The two new requests go only over links of dialect 4. A link to an earlier release drops the request for the stock, so nothing waits for its answer, and only a peer that has answered is asked for unsigned bodies.

**Tests.** Those of `crates/protocol/tests/sync/backfill.rs`.

**Cost.** A node that prunes fetches whole epochs, so up to one more than before.
