# A backup without `signing.mark` forked the chain

**Found by** a second reader of the fixes. `rsync --inplace --delete` put back a backup that lacked the mark, and the node replaced a block that had a receipt.

**Cause.** No mark was ever synced, so a missing one had to pass for a power cut's doing. One of another start was ignored too.

**Fix.** A record's first mark is synced, and later ones replace it by a rename, so the name always exists. A labelled record with no mark now counts as a copy, in a node and in a signer. So does one beside any start's mark that names another file.
Releases 0.3 and 0.4.0 write a mark with every label, so the format stays. Writing the mark before the record was the first idea, and was wrong: a crash between the two would make a restored record look intact.

**Cost.** Two more syncs at each start. A power cut just between a directory's very first record and its mark leaves that record lost. A backup whose mark is empty or damaged still looks like a power cut.

**Tests.** `a_backup_that_is_written_in_place_is_lost_with_no_mark_or_that_of_an_earlier_start`, `a_guard_that_is_put_back_in_place_without_its_mark_is_held_back_in_a_stall`.
