# After a key's replacement the new node never voted

**Found by** a tester of the key schedule.

**How it showed.** The old machine voted until the activation, as a thief's would. The new node then said that another process signs with its keys, and
the chain halted with 95% of the weight up. With a validator of 40%, the new node was held back instead.

**Cause.** A node held every vote of its validator against its record, whichever keys had signed it, and nothing ever ended a stop for a twin.

**Fix.** A process that holds only other keys than the committee's ignores what those sign. A committee that replaces all of a validator's keys ends the
stop. And `key replace` writes an empty record for the keys that it makes, which a running node notices, and restarts.

**Tests.** `a_new_machine_with_new_keys_votes_though_the_old_one_voted_until_the_activation`,
`votes_by_the_keys_that_it_is_to_replace_are_not_held_against_a_process`.

**A wrong guess.** That the new node could clear its mark by its peers' answers, as a wiped one does. The others of a heavy validator are no quorum.
Counting its own weight is unsafe, since laggards could then convince a wiped node that its activation is still to come.

**Cost.** The new node's API closes for a moment after `key replace`.
