# Headers that could not be read counted as none, or as the node's own

**Found by** a tester who reran the cases of earlier fixes.

**How it showed.** A lone validator went back to a backup, and its store answered 503 for the newest headers for under a second of its start. `resume` passed, and certified blocks were decided anew.
If the 503s went on, the node also wrote over that epoch. So it did if headers were absent or rotten below later ones, and the archive then held parts of two histories.
With such a hole, `resume` advised a `restore` that could not help, and named no other way.

**Cause.** For a writer, an object that the store fails to give is a loss, so that rot gets mended. The survey counted lost headers as an empty epoch, and the comparison of histories counted them as agreement.
`resume` only warned if the node could not reach its archive at all. An export wrote its own headers over unreadable ones.

**Fix.** The survey fails on unreadable headers above the node's last block, and counts rotten ones as a whole epoch. `resume` refuses until a survey has succeeded.
Lost headers stop all writing, unless something else shows that the epoch is of the node's history: it has read that epoch back before, a later one agrees, or the archive has its bodies of it.
Each refusal names the way on, which is another archive. That leaves the first as it is, in case its lost objects turn up. An export fails on unreadable headers.

Never writing over an unreadable object was less code, but a wiped node could then not mend rot in a store with checksums of its own. An option to force `resume` would leave the node beside an archive that it cannot use.

**What is left.** If the newest headers are absent, nothing tells that from an unfinished upload, and the node replaces the rest of that epoch.

**Cost.** A node that is held back and has not reached its archive since its start cannot be resumed until it does, or gets another. Three more requests for each survey.

**Tests.** `resume_is_refused_if_the_newest_headers_are_rotten_or_cannot_be_read`, `resume_is_refused_while_the_archive_is_away_and_its_way_on_works`,
`a_second_history_is_not_written_over_headers_that_are_rotten_or_cannot_be_read`, `a_second_history_is_not_written_into_a_hole_that_hides_a_change_of_committee`.
`a_node_with_no_roots_mends_the_unreadable_headers_of_its_own_history` passed before too, and shows that the mending stays.
