# How files are laid out

**Problem.** Each block puts three syncs of the signing record before votes, and one commit before
receipts. Certificates must be prunable without bodies, and bodies without headers. A crash at any byte
must need no operator, and a start must not read gigabytes.

**No key-value store.** Everything is written once, in order of height, and dropped by epoch. In a
trial before the product, 3,000 durable updates took 13 ms in fjall and 88 ms in redb. Plain appended
files need no compaction, and pruning is deleting a file.

**Syncs**, measured with bare writes on ext4, on a machine shared with other work (load about 80).
Medians in ms; a second run at load 110 gave the figures in brackets.

| Write | One writer | 32 writers at once |
|---|---|---|
| 200 KB appended | 0.66 | 3.5 (3.4) |
| 200 KB over room that the file already has | 0.35 | 2.6 (1.8) |
| A 790 KB commit in one file | 2.3 | 10.2 (9.6) |
| In two files, synced in turn | 1.9 | 11.7 (11.3) |
| In two files, synced from two threads | 1.8 | 13.6 (10.8) |

**The signing record** is one file whose room is used again, which saves the file system's journal
write. A frame goes to the first page boundary that is free, and names the oldest frame still needed.
Recycled segment files were the other option; but a deleted newest segment looks like an intact, older
record, and here any gap shows. Stale frames have lower numbers and are ignored. Checksums start from a
random secret, because batches hold strangers' bytes, which could otherwise pose as a frame. With 150
hybrid validators and empty blocks the file stood at 3.4 MB.

Damage to the very last frame cannot be told from a torn write. Peers cover that case: they show the
vote that the record lacks. The mark of a lost record is written twice, so that one bad frame cannot
undo it.

**A commit writes two files**, certificates and bodies. One file would save about 1.5 ms under load,
but pruning certificates would then mean copying every body once more, or punching holes, which not
every file system does. Syncing both files from two threads was built first, measured no faster, and
was removed.

**Recovery reads little.** A file is synced whenever 2 MiB are unsynced, so only that much of its tail
can be torn; opening it walks the frames' heads and checks just that tail. The same bound keeps a
snapshot from holding up a vote's sync. Two small caches, of epoch roots and of the epochs whose bodies
are complete, spare a start from visiting every epoch. Either can be lost.

**Archives use the same frames, but not the same files.** An archive has one header file an epoch, so
that a range can be copied or repaired by name. A node packs about 262,000 blocks into one, since with
epochs of 20 blocks a fast sync would otherwise make thousands of files a second. A node also drops a
bad tail quietly, where an audit must report it.

**Large files leave the cache as they are written.** On one-core virtual machines at 30,000 transfers/s,
page faults took 13% of the core: free memory goes back to the host within seconds, and a page then
costs 11 µs. So a node caches only its newest 64 MB of bodies, evicts index runs at each sync, and has
the allocator keep freed memory for up to a minute. A snapshot is evicted only while blocks average a
megabyte, since a restart then has to read it from the disk. One node of four, on ext4 and a machine
whose pages are cheap, after 200 s at 30,000/s with a million accounts. Both builds ran side by side, once:

| | Before | After |
|---|---|---|
| Bodies, snapshots and index in the cache | 2,026 MB | 221 MB |
| Page faults | 477,000 | 171,000 |
| Time in the kernel | 9.1 s | 5.9 s |
| Resident memory in the third minute | 568 MB | 602 MB |
| From a restart to voting, after 10 s down | 2.2 s | 3.1 s |
| The same at 3,000/s | 0.76 s | 0.85 s |

With ten million accounts the peak was 2,185 MB against 2,142, and the restart took 7.6 s against 7.2.
