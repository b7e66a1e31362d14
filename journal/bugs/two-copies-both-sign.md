# Two copies of a home could both sign

It was a known issue, in three cases.

**Fixed: a copy that starts during a stall, with no link to the first.** It resumed from a record that looked intact. A copy's record is
[now lost](restored-backups-fork.md), so it is held back. A process that meets a copy also marks its own record, since it lacks that one's votes: it
used to resume the next stall after a restart. The tests are `a_backup_that_is_copied_back_is_held_back_in_a_stall` and
`a_process_that_gets_its_keys_back_does_not_sign_beside_a_copy`.

**No fix: the first is heard just as the copy begins, or returns through peers that weigh under a third.** A restored home must come to vote when the first
process is dead. Until a message arrives, the copy sees the same whether that one is dead or unheard, and the first sees the same whether the copy
exists or not. Peers cannot arbitrate, since they would have to agree on a process for each validator, in a chain that needs its vote. A signer is that arbiter.
Without one, the validator counts as faulty until a shown vote stops a process.

**Expected to fail:** `known_limit_of_two_copies_that_start_together_with_no_link_only_one_signs`.
