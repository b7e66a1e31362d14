# A file's results did not always stop an edited row

**Found by** a tester of the fixes, and a tester of clients. With the same `--results`, `pay` paid a row again whose reference was edited. It did so if the run before had timed out, or if no other row was paid.

**Cause.** Results counted as the same list's only by their rows with an outcome. And the check ended early if the chain showed no paid row, before it looked at the results.

**Fix.** Every row of the results counts, and their first height alone starts the check. A run that stops for an edited `created` leaves the results as they were.

**Cost.** Such a run reads the statement since that height.

**Tests.** `results_whose_other_rows_are_in_doubt_show_an_edited_first_row`, `results_show_an_edited_row_though_no_other_row_is_paid`.
