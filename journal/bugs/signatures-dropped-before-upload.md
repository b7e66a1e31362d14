# Signatures were dropped before their upload

**Found by** a tester of history, and again by two testers who followed leads. It needed no fault.

**How it showed.** A new node with `archive` and `signature_blocks` came in by a snapshot. About 35 of 55 epochs reached the archive only without signatures,
while `archived` stood at the tip with no trouble. Certificates that a node fetched after an epoch's first upload reached the archive only by the scrub.

**Cause.** The uploader told the store "all below this epoch is safe", as one rising number. Backfill goes downwards, so each body that came later lay under the number and was stripped at once.

**Fix.** The store works out what is due, and prunes only epochs that were released one by one. A release is used up with its deletion, and none outlasts a start.
The uploader releases an epoch only after a pass that wrote nothing and found each body, with every signature that the node holds. It notes what an epoch lacks,
and comes back when the node has got that. `archived` now stops below the first epoch that it has not tried.

**Tests.** `a_release_is_of_one_epoch_and_is_used_up`, `a_new_node_archives_the_signatures_and_certificates_that_it_fetches_late`.

**Cost.** An epoch that is uploaded when it is already due is read twice. A new or wiped node shows `archived` as 0 until it has read its archive.
