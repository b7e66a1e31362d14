# A stream of transfers ends when its node skips to a snapshot

**Found by** a tester of the ledger, by reading. The docs said that a stream does not end.

**Cause.** A node that is far behind takes a snapshot, and lacks the bodies before it. The stream breaks off at the first of those, with no block left out.

**No fix.** The node cannot send a body that no peer gives it. Waiting would keep the reader on a silent stream, perhaps for good, where the break lets it ask another node.

**Test.** `known_limit_a_stream_of_transfers_goes_on_when_its_node_skips_to_a_snapshot`.

**Ended** after 0.3, by [the new layout and the reconciler](../archive-reconciler.md). Peers now give skipped bodies from their archives, and a stream waits while its node fetches them. It ends after 30 s with no progress. The test is `a_stream_of_transfers_goes_on_when_its_node_skips_to_a_snapshot`.
