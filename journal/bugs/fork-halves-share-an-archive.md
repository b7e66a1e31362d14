# The halves of a fork raced for an epoch in their shared archive

**Found by** the fixer of resumed nodes, by reading.

**How it showed.** A test holds one half between its bodies and its headers, and lets the other half's headers arrive. The slower half replaced those as damage.

**Cause.** A node compared histories only before it uploaded an epoch. Headers go last, so both halves could find none.

**Fix.** In its first upload of an epoch, a node compares again before it replaces headers or a handover. So the first certified headers stay, and the slower half never counts that epoch as archived.
That alone left it writing other epochs. It now surveys the archive again, which then counts as away.

A node that meets other intact bodies in an epoch that is new to it also leaves them until the next epoch has ended. By then their writer has had the time for its headers.

**Open.** If that writer takes longer, or both halves are over an epoch behind with their uploads, the second half's bodies go in. The other half's are in the part before them or in `damaged/`, and an audit at depth `transfers` says `bad`. Nodes check each body against their own headers, so they serve no wrong one.
An object that reserves the epoch before its bodies would close that. It was not built: after all nodes lose their disks in an upload, a reservation of blocks that nobody holds would shut the restored network out of its own archive.
Writing the headers first, as the reservation, would leave them above the wrong bodies after a crash.

**Cost.** Two or three requests where a first upload meets wrong headers. After all nodes lose an unfinished upload, that epoch is archived one epoch late, and the status shows the wait as trouble.

**Tests.** `one_half_of_a_fork_leaves_the_other_an_epochs_time_to_finish_its_upload`, `the_half_of_a_fork_that_loses_the_race_for_an_epoch_leaves_the_others_headers`. Expected to fail: `known_limit_the_halves_of_a_fork_mix_no_bodies_in_a_shared_archive`.

**Ended** after 0.3, by [the new layout and the reconciler](../archive-reconciler.md). Each history now has names of its own. The simulator runs both halves of a fork on one store.
