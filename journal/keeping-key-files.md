# When a file of accounts' keys may be removed

**The problem.** A node removed each file of keys that no snapshot in `snapshots/` or `increments/` named. So whatever took a snapshot out of that folder for one start also [cost its keys](bugs/damage-deleted-the-keys.md).

**Options.**

| Option | Why not, or why |
|---|---|
| Also read the lists of the snapshots that are set aside | The list is a snapshot's last frame, so a cut takes it. A snapshot that is absent has none |
| Remove nothing while a newer snapshot is set aside | It misses the absent snapshot too. And each start of a stuck node files the genesis accounts' keys anew, so a service that restarts it would fill the disk |
| Remove nothing until the state is back at its former height | The same growth, and the store does not know the state's height |
| Record the highest snapshot that has named each file | Chosen. It asks nothing of a damaged file |

**The rule.** `key-files.cache` has that height for each file, and is durable before the snapshot is. A file goes once two full snapshots above that height are in place, which is when the snapshot itself would be pruned.
A file that this node made and no snapshot ever named goes at once. A file that the record lacks counts as named at the tip, so a lost record, or a time under another release, costs only room.

**Cost.** A snapshot that names keys takes two more syncs, off the commit path. Keys that only an increment named stay for one more full snapshot. Files that the genesis accounts have named stay for good.
