# Verifiers passed a fork or damage, and named the wrong approvers

**Found by** testers of verdicts and of archives.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `light` sometimes passed two histories | It compared only their committees at the lower tip | It compares the blocks | None in the repository, since it depends on which answer is verified first |
| An audit passed a directory with damaged snapshots and log | It read only the genesis accounts | It reads each snapshot and the segments that it names | `an_audit_of_a_directory_finds_a_damaged_snapshot_or_log` |
| A report left out the approval that decided a change | It took the state before the epoch's last block | That block's approvals and cancellations count | `what_the_last_block_before_a_change_approves_and_cancels_counts` |
| A report credited a thief's erased approval | It remembered each approval for good | It drops those that the chain erases, also across parts | `an_audit_does_not_credit_an_approval_that_a_replacement_of_keys_has_erased` |
| An unusable `TMPDIR` gave the verdict `missing` | Every fault was a verdict | The command fails with no report | `an_audit_whose_own_disk_fails_gives_no_verdict` |
| A statement got `pruned` from a node with a whole archive | An epoch was pruned between the choice of sources and the read | The read is repeated if that bound has moved | `a_statement_is_whole_though_a_block_of_it_is_pruned_while_the_archive_is_read`, which holds the read in the archive. Two earlier forms of it passed without the fix: pruning went round one held epoch, and then took longer than the client waits |

**A wrong guess.** I looked for the erasure in an epoch's last block. It happens in the next one, as the test showed.

**Still open.** An export verifies no signature, so a lying node's longer run of an open epoch hides the true, shorter one until its manifest is deleted. Checking that headers hash to their certificate's block was weighed and not built, since a liar can change that too.
The fix is to verify certificates in `export`. `known_limit_an_export_from_a_lying_node_costs_no_audited_block_of_an_open_epoch` shows it.
