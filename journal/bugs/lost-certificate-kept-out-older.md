# One lost certificate kept out all older ones

**Found by** a tester of the core, with only kills and restarts.

**How it showed.** Two nodes with `keep_certificates` had both missed some blocks. One never fetched 61 older certificates that the other served, and `history_gaps` named one height of 216.

**Cause.** The store's survey stopped at the first missing height. The fetcher looked once at 256 heights below that, and from then on asked only for the top.

**Fix.** The store knows every run of missing certificates, and the status names the newest whole. The fetcher goes down through all of them, and begins again when a peer links or after a pause that grows with what is missing.

**Tests.** `every_run_of_missing_certificates_is_named_whole`, `certificates_that_no_peer_has_keep_out_no_older_ones`.

**Cost.** After a start the survey reads the frame heads of every certificate file, also below a gap.
