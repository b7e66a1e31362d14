# One damaged file made a node delete the accounts' keys

**Found by** testers of disks and of upgrades.

**How it showed.** A pruned validator with no peer got a flipped bit in a snapshot, or a failed read of one file of keys, or was started once on release 0.3. It set its snapshots aside, deleted the intact keys, and asked for a good copy of the snapshot, which then could not help.
With the bit in the keys, it deleted that file and blamed the snapshot.

**Cause.** The upkeep took "no snapshot in the folder names this file" for "nothing needs it". Only one of the three ways of setting a snapshot aside let it return.

**Fix.** The store [records what has named each file](../keeping-key-files.md). A start takes back any snapshot that it would load, if that reads whole and its files of keys are there, whatever set it aside. The error names the file of keys if that is what failed.
A snapshot that was cut at a frame's end now counts as damaged, by the number of parts in its manifest.

**The test found one more.** With `references/entries` cut, a start wrote a shorter `references/end` over the only copy of the log's last entries, so a good copy of the pages did not heal the node. The longer end is now kept, and counts again once its pages are back.

**Weighed and dropped.** Setting a file of keys aside when a load finds one bad key. An older snapshot that does not name that key would then be lost as well.

**Tests.** `crates/lab/tests/lab/lone_damage.rs` takes each file of a pruned node through a flipped bit, two cuts and a loss.
