# The Python client took a node that was behind for the present

**Found by** a tester who followed up others' leads.

**How it showed.** `Client.tip()` gave the block of a cut-off node, 18 s old, although that node was not ready. `follow(since="now")` on such a node gave earlier payments as new. And on a node that was 1.5 s behind,
`follow` called a true cursor `Invalid`.

**Cause.** Only `account` asked whether an old block's node is ready. `follow` accepted an old state, so that it outlasts a halt, and used that state for its start too.

**Fix.** `tip` and `since="now"` need a current state. A cursor has a checksum, so one that is ahead means that the nodes are behind: `follow` waits, with a warning. A height that the caller gives is waited for a few seconds before it is refused.
As on the command line, no state counts as current that is older than this machine's newest receipt.

**Tests.** `test_a_later_run_reads_no_state_from_before_this_machines_receipt`, `test_an_old_block_of_a_node_that_is_not_ready_is_not_the_present` and `test_a_cursor_is_followed_from_a_node_that_is_behind_it`.

**Cost.** In a halt, `tip` needs `stale=True`.
