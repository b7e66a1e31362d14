# An export left out bodies without signatures

**Found by** a tester of operators' tools.

**How it showed.** A node with `signature_blocks` held 348 bodies and gave their receipts. Its export had 219, and ended well.

**Cause.** An export stopped at the first unsigned body of each epoch, so that it would keep out no whole copy. Archives had since got `unsigned/` for those, but only nodes wrote it.

**Fix.** An export fills `unsigned/` for what `bodies/` lacks, counts those apart, and warns if bodies are still lacking.

**Test.** `an_export_keeps_bodies_without_signatures_and_mends_an_archive_that_has_lost_them`.

**Cost.** Each export reads the archive's unsigned epochs again.
