# Skipped epochs that could not be finished piled up on a pruning node

**Found by** a tester of [the fetch of skipped bodies](skipped-bodies-miss-the-archive.md), which had brought it. The only keeper had one rotten body in each old epoch. A new node with `body_blocks = 1` kept parts of 11 of those 11 epochs.

**Cause.** The node fetched an epoch down to the rot, the keeper withdrew that body, and the node began the next epoch. It never prunes an epoch that its archive cannot serve, and nothing counted those.

**Fix.** While bodies of three skipped epochs are on the disk, the store wants only the rest of those. Dropping the unfinished parts was weighed, and not built: it would be a new way to delete bodies that the archive cannot serve.

**Cost.** One or two unfinished epochs hold up nothing. Three [stop the fetch](skipped-bodies-out-of-reach.md) until one of them is mended.

**Test.** `with_three_skipped_epochs_on_its_disk_a_store_wants_only_the_rest_of_those`.
