# A node went on deleting bodies long after their other copy was gone

**Found by** a tester of `restore` and pruning. On a disk that took 3 s to delete a file, a node with a backlog deleted 28 more epochs in the 85 s after its only keeper or archive was lost.

**Cause.** The upkeep used up the releases of all due epochs at once, and then deleted their files in turn. Neither a release's age nor its withdrawal could stop that.

**Fix.** Each epoch's release is taken just before its file goes, with no write between. Two more places had time pass unnoticed:

- Signatures went only after a synced write that followed the check. That write now comes first.
- A peer's promise was dated when it arrived, up to 30 s late. It is now dated when it was asked for.

**Not changed.** A reading of the archive is dated at its end, just after the archive's identity is checked again. Dated at its start, an epoch that takes over 30 s to read could never be pruned.

**Cost.** Two more small synced writes for each epoch that loses its signatures. A slow disk has its backlog read back again every 30 s.

**Tests.** `a_withdrawal_stops_a_run_of_deletions` and `an_epoch_is_held_until_its_own_turn_to_be_deleted`. `with_no_archive_only_what_a_peer_keeps_for_good_is_pruned` has a late promise.
