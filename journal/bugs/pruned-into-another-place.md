# A node pruned into a place that was not its archive

**Found by** a tester of history.

**How it showed.** A directory was unmounted during an upload. The rest of the epoch went into the bare mount point, was read back from there, and was pruned: 200,000 receipts.
And once an export had left a `genesis.json` in the mount point, the node took that for its archive.

**Cause.** The node compared only the network, and only before the work.

**Fix.** An archive has a random id, which the node keeps in its home, so that a wipe does not forget it. The node checks it before each task, and again before it believes the result.
A copy has the same id, so the place must also have a trace of the newest epoch that the node has seen whole. An archive of an earlier release has no id: it gets one if it has the indexes of
the node's oldest and newest epoch, which no export writes. At each start and after each outage the node lists the archive, and tries again every epoch whose objects are not named there.

The id is in `.id`, because earlier releases refuse a young archive that holds an unknown name, unless that starts with a dot.

**Tests.** `no_export_and_no_older_copy_passes_for_a_nodes_archive`. The unmount needs root, and was shown by the tester's script.

**Cost.** About six small requests for each task. An archive that is restored from a backup, or that loses the headers, table and index of its newest epoch at once, needs the operator's word.

**What is left.** A full copy that is up to date cannot be told from the archive: they differ in no byte. A mark that each node rewrote would narrow that, but objects would then change.
A node's very first start cannot know that its directory is a bare mount point.
