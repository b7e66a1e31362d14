# A file's first run was forgotten once its rows were edited

**Found by** a tester of [the check for edited references](check-for-edited-references-was-off.md). A file paid row A, and later a new row B. Then A's reference was edited, and `pay` with no `--results` paid it again.

**Cause.** The check reads the statement from the first outcome that the file still has. That was B's.

**Fix.** A run that finds paid and open rows notes the first outcome's height under up to eight of the open rows' references, in the machine's state directory. A later file with one of those is checked from that height.
Only the run's own first outcome is noted, and never an older note. Otherwise a file that drops old rows and gains new ones would be checked from its first day for ever.
A second reader saw that this missed a first run that is killed. So each run also notes the height at which it starts sending, and takes that back once every row has its outcome.
A tester showed two more holes. A run with `--allow-duplicates` left no note, and the last eighth of a file was never among the noted rows. Such a run now notes too, and the rows are counted from the last.
A further tester killed `payment submit`, which left no note either. It now notes as `pay` does, on the machine that submits.

**Cost.** Each file costs one more sync. One whose run was cut short is checked as a begun one, even if nothing was paid.
A rolling file is checked over up to twice its span. So it needs `--allow-duplicates` if a new row repeats the receiver and amount of one that it dropped in that time, or if those blocks are pruned. Each resumed run leaves up to eight empty files.

**Tests.** `a_run_that_allows_duplicates_ties_its_rows_to_the_first_run_too`, `an_edited_row_that_was_all_of_a_files_first_run_is_found_with_no_results`, `a_killed_submission_of_a_draft_ties_its_paid_rows_to_the_file_too` and `a_killed_first_run_ties_its_paid_rows_to_the_file_though_all_are_edited`.

**Left, with no fix.** A file that keeps no reference of an earlier run is a new file on any machine, since next month's looks the same. And a machine with neither the notes nor the results sees only the file and the chain. Let A be last month's salary, and let this month's file hold B and the next salary. If its run is killed after B, the file and the chain are just as above,
and the row must be paid. `known_limit_an_edited_row_that_was_all_of_a_files_first_run_is_found_on_a_new_machine` shows it.

**A partly paid file also stops at nodes that have pruned its blocks.** Only blocks and statements have receivers and amounts. The log has ids, but is read by reference, and the edited reference is what is unknown. Going on unchecked paid rows twice.
`known_limit_a_partly_paid_file_is_finished_at_a_node_that_has_pruned_its_blocks` is the strict form of a test that had been given `--allow-duplicates`.

**Nor do the notes help** if all of the eight rows are edited or dropped as well. Noting every row would keep 16 bytes of each for ever, and was not built.
