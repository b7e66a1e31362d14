# A stream of transfers ends when its node skips to a snapshot

**Found by** a tester of the ledger, by reading. The docs said that a stream does not end.

**Cause.** A node that is far behind takes a snapshot, and lacks the bodies before it. The stream breaks off at the first of those, with no block left out.

**No fix.** The node cannot send a body that no peer gives it. Waiting would keep the reader on a silent stream, perhaps for good, where the break lets it ask another node.

**Test.** `known_limit_a_stream_of_transfers_goes_on_when_its_node_skips_to_a_snapshot`.
