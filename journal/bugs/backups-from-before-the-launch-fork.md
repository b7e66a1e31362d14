# Backups from before the launch began a second chain

The simulator found the double vote, and its judge was taught to excuse it. A tester of the known limits then forked real processes with it.

**Cause.** A copy of a record with no votes counted as intact at height 1, so that homes could be made in one place and copied. A backup from before the launch is just such a copy.

**Fix.** That rule is deleted, in the node and in the signer, and so is the judge's excuse. `keyturn record declare-unused` writes the copy's record anew, so the operator's word is tied to that file and no backup carries it, as it would a setting.
A copy that starts without it is held back, and `resume` works at the first block.

**Cost.** A launch from copied homes takes one more command for each. The scripts that run on many machines now give it.

**Tests.** `a_backup_from_before_the_launch_begins_no_second_chain_unless_it_is_resumed`, `a_vote_at_the_first_block_does_not_make_the_copy_of_an_unused_guard_intact`,
`homes_that_were_copied_before_the_launch_vote_once_they_are_declared_unused`.
