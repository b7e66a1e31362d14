# The Rust client destroyed a wallet's only record

Testers found two triggers. One payment on another network replaced the record of the first. And one read that failed with EIO either removed the manifest, or wrote an empty `recent` back.
Once nodes had pruned, the wallet could never pay again. Reading the code gave a third: a record that was ahead of a lagging node counted as one of another history.

The record was built as a cache, so whatever could not be used counted as absent, and was written over.

- Each network has its own directory. The first keeps `sent/`, so earlier releases still find it.
- Only a file that is not there is absent. After any other failed read, the run goes on without the record and writes nothing to it. Writing a receipt is tried three times.
- A record that is ahead raises the least height that the client takes as current.
- Damage is moved into `sent/damaged-…/`, and only when something new takes its place or a merge meets it.

Two races went with it. The proved hash in `recent` was written after the cache's lock was released, so a slow run could put back an older one. And the removal of unfinished files could take another run's.

A tester's reading gave two more ways to lack an order once it is pruned. A run that was interrupted dropped the receipts that it had, and now writes them as it ends. And another copy's order
that a short statement had shown went into the runs but not into `recent`, from whose hash the next search starts.

Left: a payment that commits while its client is killed, and is pruned before the next run, is in no record. That wallet needs a node with an archive.

Tests: those of `wallets/kept_record.rs`. Cost: nothing removes what is set aside.
