# Python's drafts lacked their history on nodes with an archive

**Found by** a tester of banks' tools. Nobody could sign them offline. With a second node down, `draft` never returned.

**Cause.** A node lists only the orders on its own disk, and Python took the missing ones for entries from before version 4. Each retry read the same statement, which counted as progress and restarted the timeout.

**Fix.** It takes the missing orders from the statement, as the command line does. Only a page beyond those of earlier attempts is progress.

**Tests.** `test_earlier_orders_are_read_from_the_archive` and `test_a_false_start_of_version_4_does_not_make_the_search_go_round`.

Another tester stopped a joint `open` after 70 s, with two of three nodes down. That was no hang: the check ends at `timeout_s`, which is 120 by default. `test_the_check_of_a_new_holder_ends_with_two_of_three_nodes_down` shows it.
