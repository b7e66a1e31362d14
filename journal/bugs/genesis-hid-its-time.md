# `genesis verify` passed a time far ahead, and did not show it

**Found by** a tester who followed up a lead.

**How it showed.** The builder edited `time_ms`, the founders verified the file, and every payment was dated 400 days ahead.

**Cause.** No founder signs the time or the size of blocks, and the report left both out.

**Fix.** The report has both. An honest genesis has the time of its descriptors, which is past, so `genesis verify` refuses one that is over a minute ahead.

**Test.** `a_genesis_shows_its_time_and_does_not_verify_if_that_is_still_to_come`.
