# A node refuses every start after a fault that it could get over

**Found by** a tester of disks, and a tester who followed up leads.

| Fault | Cause | Fix |
|---|---|---|
| One flipped bit in `sealed/` of a node that once skipped, or a copy of `data/` made while it checked its past | Such a node writes old epochs after new ones, so the file kept its tip and lost epochs that the load reads. Only the backfill and replies could wait for a mend | A load that meets damage which peers can mend waits for that, and begins again |
| A power cut in the first sync of a new `data/` | The mark of what is synced had never reached the disk. The directory passed for one of release 0.2, whose certificates prove that the headers before them were synced | The first mark is synced when it is made |
| A full disk, 4 MB or more into a body | So long a tail was taken for damage, and each start copied the whole epoch's file into the freed room | A tail that is one cut frame holds nothing worth a copy. A copy that fails is removed |

**What failed.** A first test of the mark spoilt files as a power cut might, and passed without the fix: the store does write the mark as it opens, and the fault is only that
it never syncs it. The test now watches the system calls. The tester's script cuts the power of a real file system.

A tester of the first fix found that replay could still end the node: a damaged body after the snapshot ends the load, and replay then meets a damaged epoch. Now every way to the next state waits
for the mend: replay, the bodies that a start has missed, a peer's snapshot, and the commit of a block whose header is stored already. A block counts as applied only once nothing can fail. Only replay has a test of its own.

**Tests.** `a_node_that_once_skipped_mends_a_damaged_epoch_that_its_start_needs`, `a_replay_waits_for_peers_to_mend_a_damaged_epoch`, `the_mark_of_a_new_data_directory_is_made_durable`, and
`a_long_body_that_a_full_disk_has_cut_is_not_worth_a_copy`.
