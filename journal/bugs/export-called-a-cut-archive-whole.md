# `export` counted bodies as held that its archive had lost

**Found by** a tester of stored data.

**How it showed.** After a part was cut or had a bit flipped, another export succeeded and counted every body, and the audit failed as before.

**Cause.** An export passed over an epoch whose parts had the right names.

**Fix.** That shortcut is deleted, with `looks_whole` and its twin for the old layout. An export reads all of its range back, and mends what fails.
A look at the parts' lengths would have been cheaper, but it misses a flipped bit.

**Cost.** An export with no `--from` reads the whole archive each time.

**Test.** `an_export_mends_every_part_that_it_counts`.
