# An audit failed a true history

**Found by** a tester of history, and one who followed the leads.

**How it showed.** An audit during uploads missed a committee. A range failed for a certificate from before it. A node with `signature_blocks` failed an audit that its archive passed. Parts from a node and from its archive joined as `bad`.

**Cause.** Handovers were listed before headers, and are uploaded before them. Certificates were checked by whole epochs. The node preferred its own unsigned body. And `--part` cut by the bodies' lengths, which only an archive gives, and only of the epochs that have a table by then.

**Fix.** Headers are listed first. Only the range's certificates are checked. A node serves bodies whose signatures it has dropped from its archive. `--part` cuts by the number of blocks.

**Tests.** `a_range_needs_no_certificate_from_before_it`, `signatures_that_the_archive_has_lost_are_a_gap_also_after_a_restart`, `an_audit_finds_each_committee_of_the_epochs_that_are_uploaded_as_it_starts`,
`parts_of_a_source_with_tables_and_of_one_without_join`.

**Cost.** Reads of unsigned bodies in bulk go to the archive, and say "busy" while it is away. Parts of an uneven history take unequal times. Headers say nothing of a body's length,
and a body without its signatures is shorter, so no other cut is the same for all sources.
