# A disk fault under accounts' lattice keys left a node with no remedy that works

**Found by** a review of the store of keys.

**How it showed.** Keys beyond 256 MB lie on the disk. If one cannot be read back or written, the node stops with status 1. After a failed write it named neither the file nor a remedy.
After a bad sector in a snapshot it advised a restart, which would stop at the same key: only a snapshot with a wrong checksum was set aside, and not one that could not be read.

**Fix.** Each of the three faults names the file, the cause and the remedy. A snapshot whose keys cannot be read is set aside, so the next start loads an earlier one, or a peer's.

**Seen on a real node** with 140,000 lattice accounts. With its unnamed file of keys zeroed, it stopped with that message, and settled all payments after a restart. With the keys of its increment zeroed, its start set that aside and went on.

**A failed write is now an ordinary error.** It was a panic too, and `restore`, which has no hook, ended with that on a full disk. The keys now stay in memory, and the snapshot that has them fails, as does the upkeep after that block.

**Why a failed read still stops it.** The node cannot judge that account's transfers, and it stops on any other failed write too. To go on, it would have to get the key from a peer, which takes a new request and a ledger that can wait.
Inside the process the stop is a panic that the node's hook reports. An error in its place would run through execution, hashing, snapshots and the API to the same end,
and a caller that dropped it would answer wrongly.

**Cost.** At first, [a read error that passed cost the snapshot too](passing-read-error-cost-a-snapshot.md).

**Tests.** `keys_that_cannot_be_written_fail_the_snapshot_and_the_upkeep_with_no_panic`, `a_file_of_keys_that_could_not_be_read_is_taken_back_with_its_increment_once_it_can`, `a_damaged_account_key_ends_the_process_with_a_remedy_and_no_word_of_a_bug`, `a_start_reads_no_key_and_a_damaged_one_is_found_later_and_never_used`.
Expected to fail: `known_limit_a_damaged_key_is_reported_with_no_panic`.
