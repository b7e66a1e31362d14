# Signed bodies that were put back still counted as unsigned

**Found by** a tester of the operator's tools, who followed the remedy of a gap.

**How it showed.** The node held every signature, and went on saying that they were missing. It could also have pruned them on the word of a peer that keeps only bodies.

**Cause.** `unsigned.cache` answers for whole epochs, and was corrected only from signed to unsigned.

**Fix.** A start looks at the first body of each epoch that the cache calls unsigned. If that is signed, it looks at them all.

**Test.** `a_signed_file_that_is_put_back_counts_as_signed`.

**Cost.** One small read at each start for each epoch that has no signatures.
