# An old outcome was given as a reference's newest

**Found by** a tester of disks.

**How it showed.** A reference was rejected, and later settled while a node was down. The node came back by a snapshot, and answered `rejected` until it had fetched the blocks between.

**Cause.** A search of the disk passes over gaps, and its first hit was the answer. That is right only for an id, which is unique.

**Fix.** For a reference, the heights between the hit and the node's newest run of bodies are searched in the archive. With no archive that can say, the answer is 410.

**Test.** `a_reference_that_is_found_below_a_gap_is_not_called_the_newest`.

**Cost.** More answers of 410 while a node has a gap.
