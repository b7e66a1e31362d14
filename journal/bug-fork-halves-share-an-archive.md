# The halves of a fork raced for an epoch in their shared archive

**Found by** the fixer of resumed nodes, by reading.

**How it showed.** A test holds one half between its bodies and its headers, and lets the other half's headers arrive. The slower half replaced those as damage.

**Cause.** A node compared histories only before it uploaded an epoch. Headers go last, so both halves could find none.

**Fix.** In its first upload of an epoch, a node compares again before it replaces headers or a handover. So the first certified headers stay, and the slower half never counts that epoch as archived.
That alone left it writing other epochs. It now surveys the archive again, which then counts as away.

**Open.** The slower half's bodies are in by then. The other half's are in the part before them or in `damaged/`, and an audit at depth `transfers` says `bad`. Nodes check each body against their own headers, so they serve no wrong one.
An object that reserves the epoch before its bodies would close that. It was not built: after all nodes lose their disks in an upload, a reservation of blocks that nobody holds would shut the restored network out of its own archive.

**Cost.** Two or three requests where a first upload meets wrong headers.

**Tests.** `the_half_of_a_fork_that_loses_the_race_for_an_epoch_leaves_the_others_headers`. Expected to fail: `known_limit_the_halves_of_a_fork_mix_no_bodies_in_a_shared_archive`.
