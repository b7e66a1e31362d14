# The Python client deleted a wallet's record of orders

**Found by** a tester of the Python client, and two who followed up leads. The Rust client's record had faults of the same kind.

**How it showed.** On pruning nodes a wallet stopped for good with `pruned`. Each of these was enough: a `fork` while another thread paid, a node that was 1.5 s behind, one call with no file
descriptor left, or one payment on a test network. A wallet with no directory lost its record in the child of a `fork`, and after look-ups of 32 other accounts.

**Cause.** The record was built as a cache. Every SQLite error and every mismatch counted as damage, and the cure for damage was to delete the file. But once nodes prune, it is the only copy.

**Fix.** No code deletes from a record any more.
- Only a wrong checksum, a corrupt file or a proved contradiction is damage, and the file is then renamed. Any other fault fails the call and names the file.
- A record that is ahead of a node means that the node is behind, and the client waits for that height.
- The record is [that of the command line](two-records-in-one-wallet.md), which has a place for each network and syncs each write.
- An earlier release's `sent.sqlite` is open only during a transaction, and a `fork` waits for that to end, so a child inherits none of SQLite's locks.
- A record with no file is a dictionary, which a child inherits whole. One that has served a payment is never evicted.
- A file that an earlier release began at a `since` is left as it is, and the orders are read from height 0.

Going on in memory after a passing fault was the first idea. But the order that is then paid would be missing from the file, and would stop the wallet once its block is pruned.
Only a wallet that may not be written goes on in memory.

**Tests.** `clients/python/tests/test_records.py`.

**Cost.** A sender with no directory holds 64 KB and 56 bytes an order in the client's memory, where it could spill to a temporary file before.
