# A merge of indexes stopped all uploads

**Found by** a calculation in the archive's design notes.

**How it showed.** A merge of 4,096 epochs takes about three hours, in which no epoch was uploaded, mended or pruned. A named pipe in place of a page makes a small merge last as long.

**Cause.** One thread did all the work on the archive, one task after another.

**Fix.** A tier is merged on a thread of its own, one at a time and within the same rate. The uploader judges the outcome, and drops it if the archive was away meanwhile.
The merge counts its writes apart, since the uploader prunes only after a pass of its own that wrote nothing.

**Test.** `epochs_are_uploaded_during_a_long_merge_of_indexes`.

**Cost.** During a merge, uploads share `sync_mbit_s` with it.
