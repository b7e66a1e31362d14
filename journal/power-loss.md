# Power loss on one machine

## The problem

A kill keeps unsynced writes, so a fault run made of kills passes a node that never syncs. Only the simulator
dropped such writes, and it does not run the real file code. No separate machines were at hand.

## The choice

Each validator gets an ext4 image and a network namespace. A power loss freezes the process, cuts its link and shuts
the file system down with no flush of the journal. No other way was built.

Two controls show that this bites. Every run first checks that an unsynced write is dropped and a synced one kept.
And with `fsync` replaced by a function that does nothing, the first power loss of two of four nodes dropped
1.4 MB, both found their signing record lost, and the chain halted.

A correct node leaves little to drop: 7 to 17 KB over 16 nodes in each cut of all in the first run. So a random cut
seldom falls between a send and its sync. The episodes that shut a disk down under a running node are aimed at that gap:
whatever the node sends before it learns of the failure is known to its peers and not to its disk.

## What it found

No fork and no lost acknowledgement, and two faults that the loopback runs had not shown:

- A node that keeps all certificates never asked again for one that its first attempt had missed, as when a power
  cut interrupted the fetch.
- A node that gave up executing blocks for a snapshot reported height 0 until the snapshot was in.

## What went wrong

The first version shut the disk down before it cut the link, to catch more writes in flight. On a busy machine a node
ran on for a moment after SIGSTOP and told a client of the I/O error, which the judge rightly called a violation.
The link now goes first.
