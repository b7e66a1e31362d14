# Blocks that were full of long bulks did not count as full

**Found by** a tester of the ledger, by reading. It was shown on admission alone, not on real processes: the node handed a waiting transfer back as `undecided`, as if its peers did not hear it.

**Cause.** A block counted as full only at exactly its limit of outcomes. A long bulk is dropped whole, so a full block can be up to 255 short.

**Fix.** A block is full if the largest bulk would not fit in its rest.

**Cost.** Nodes say `busy` up to 255 payments sooner, of at least 4,096 in a block.

**Test.** `a_block_with_no_room_for_another_long_bulk_counts_as_full`.
