# A second archive was called whole with epochs left out

**Found by** the tester of the fixes to history. The fix that keeps gaps over a restart had brought it in.

**How it showed.** A node with `keep_certificates` was given another archive as the manual says. It uploaded 5 of 50 epochs, and `archived` stood at the tip.

**Cause.** `archive.gaps` still said that the first archive lacked those epochs' certificates. So they counted as tried, though they had no root and were no gap.

**Fix.** A start forgets such a note if its epoch has no root.

**Test.** `another_archive_gets_the_epochs_of_which_the_first_lacked_certificates`.
