# Lost history showed no gap

**Found by** testers of history and of disks, and one who followed the leads.

**How it showed.** A restart cleared a known gap of the archive. An archive that lost signed bodies got unsigned ones, and counted as whole. A node that was told to keep all signatures again fetched none, and showed nothing.

**Cause.** Gaps were only in memory, and a root stood for a whole epoch. Neither the uploader nor the store counted a missing signature.

**Fix.** `archive.gaps` keeps what each epoch lacks, and is written before the root. A start shows those gaps and tries them first. The store knows which bodies are unsigned, reports those that its retention keeps signed, and fetches them again.
That gap has the kind `bodies`, because clients of earlier releases refuse a status with a kind that they do not know.

**Tests.** `signatures_that_the_archive_has_lost_are_a_gap_also_after_a_restart`, `dropped_signatures_are_missing_once_they_are_wanted_again_and_can_be_put_back`,
`bodies_come_without_signatures_where_no_peer_has_those_and_get_them_later`.

**Cost.** A node that dropped signatures before it had an archive now shows them as the archive's gaps, until a copy supplies them or it has `discard_last_copy`.
The first start reads the first bytes of each epoch's file.
