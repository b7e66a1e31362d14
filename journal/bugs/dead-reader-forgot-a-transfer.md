# A report into a dead pipe removed the note of a transfer

**Found by** a tester of payers. A job was killed while its `transfer` with no reference was on its way, and its repeat paid again.

**Cause.** A broken pipe counted as printed, so the note was removed.

**Fix.** The note goes only if the whole report was written. The exit status is as before.

**Cost.** After such a run, the same payment is `undecided` until it is finished by its reference. A reader that dies after the report is in its pipe cannot be noticed, so a job should give a reference.

**Test.** `a_transfer_whose_report_found_no_reader_is_not_repeated`.
