# Recent references are written once

**Problem.** The state holds 20 bytes for each payment of the last window. At 100,000 payments a second that is 1.2 GB, and a snapshot is due every 36 s. So each wrote 330 bytes for each new payment,
beside a body of 134, and all but 6% of them were in the snapshot before. Those figures are calculated.

| Option | Why not, or why |
|---|---|
| Make the references again from the window's bodies | A start would read and decode 8 GB |
| Take increments | One is due only after more work than a wiped node should replay, so it would be a full snapshot |
| Let snapshots name files, as they do for lattice keys | Those files have random numbers, and [a record](keeping-key-files.md) of who needs them. References need neither, since a run's height says who needs it |
| **One file for 64 heights, with a frame for each run** | Taken. The store puts a part together as it reads it, so loads, peers and archives get the bytes that they always got |

A snapshot now writes each payment's 20 bytes once, and encodes no run that the store has. A file goes once the oldest snapshot that is kept, or that may be taken back, is a window past it.

**Only from protocol version 7.** Release 0.4.1 would set such a snapshot aside, and if all nodes went back with pruned bodies, none would have a state. A clean stop could write a whole one, but would take many seconds and not help after a crash.
That release cannot open a chain of version 7 anyway. So a network on version 6 keeps the old cost.

**Only for a window of over 64 MiB,** which takes 5,600 payments a second. Two snapshots that share a run are lost to the same damaged byte, and a small network may have no peer to ask.
A snapshot that is set aside makes the next one compare every run with its frame, which mends it.

**A full window, measured.** `scripts/bench-state.py pay 1000000` gave one validator of f36c8013 100,000 payments a second for 630 s on version 7, which left 61 million references. Each figure is of one run on eight cores.

| | |
|---|---|
| Written | A snapshot of 143 MB every 36 s, and 20 bytes a payment. That is 60 bytes a payment, where whole snapshots would be 380 |
| A restart with a cold cache | It had its state after 2.9 s: 1.6 for the snapshot, and 1.2 for 2.3 million payments. Its peak was 3.85 GB |
| A new follower (`follow`) | **123 s,** of which it waited 102 for the snapshot, since a guest got 13 MB/s. Checking and storing the parts took 8 s. 6d982f02 lifts that cap, and has not been timed |
| Pauses, on a later build with about 45 million references | In 50 s no two blocks were over 0.59 s apart. The p99 was 640 to 690 ms, and 870 in one second |

So snapshots no longer cost much, and three things were left. Increments repeated every reference since their base, and now share the same files. A load decoded each reference and encoded it again for its hash, and now hashes the bytes that it read.
The index sorted all keys at once, and now takes [16 million at a time](large-state.md#the-memory). None of the three was timed with a full window.

**Left.** Snapshots are still spaced by the size with the references, so that all releases take them at the same heights.

**A peer's snapshot.** A node that gives up its state for one keeps its runs and their index, and asks only for the chunks that it lacks. The manifest has each run's hash, so that state need not be proved.
So with a full window a snapshot costs the accounts and 20 bytes for each missed payment, and the choice between it and the bodies no longer counts the references. A download shares its runs too, so a wiped node writes them once.
Tests show that it works, and no run has measured it. A wiped node still needs the whole window, which takes 10 s of a link of 1 Gbit/s at 100,000 payments a second. That was not timed beside release 0.4.1.
