# Full blocks took 25 GB of memory, and the log's rate is anyone's

**Found by** a reviewer of the known issues, by calculation.

**Cause.** A node holds each outcome's reference for a window, and only its size bounded a block's outcomes. The bound on memory therefore grew with the block's size and with the window.

**Fix.** In [version 6](../version-6.md) a window holds at most 400 million references, or 15.6 GB. A block keeps room for 16,384 outcomes however long the window is, so windows of over 24,414 blocks hold more.

**Cost.** With the defaults the chain's ceiling falls from 1,048,576 payments a second to 666,666. A much lower bound would rule out the target of 450,000, whose references alone take 10.5 GB.

**What is left.** One party with many accounts can use all of `--lasting-per-second`. Sharing it by opener needs [a record of each account's opener](one-party-took-all-holds.md).
A lower default would only let that party shut others out with less traffic, and would throttle a national network, so it stays a parameter. `known_limit_an_opener_gains_no_room_in_the_log_by_opening_accounts` shows it.

**Test.** `a_window_of_full_blocks_keeps_its_references_within_sixteen_gigabytes`, whose check fails on version 5.
