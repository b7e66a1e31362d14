# Joining an old chain

**Problem.** A node verified every header from genesis before it voted: over ten minutes for five
years of blocks, by calculation. Each start verified every handover again, at 7 ms apiece. And a wiped
node went back to trusting the keys of genesis, which are the ones that the migration expects to be
broken.

**Chosen.** The node follows handovers from its anchor as a light client does, skips to the tip's
epoch, votes, and checks the rest from the newest epoch back.

| Option | Result |
|---|---|
| Go forward from genesis, and compare with the anchor on arrival | Not built. A forger's classical epochs are stored first, and must be taken back; it can repeat that for ever |
| Go forward, with a hash path to the anchor for each epoch | Not built. It needs a new message, so a wiped node could not return beside nodes of release 0.1 |
| **Go backward** | Taken. Each epoch's last header must hash to the parent of the one after it. The old messages are enough, and nothing unproved is ever stored |
| Store the handovers that lead to the tip | Dropped. Old keys can seal a false header that names the true next committee. The backward pass fetches the committees again, and takes each header and seal from its own epoch. For a node that knows only genesis that is about 4% more traffic |

To add a header, a node needs the right edge of the tree over all epoch roots. The path of that tree's
last leaf is just that edge, so one ancestry from the previous epoch's last header gives it. Release
0.1 cannot be asked for one. Beside such peers alone, release 0.2 finished the backward pass first. That way went with the links to 0.1.

A start now trusts the handovers on its own disk, under their checksums, and reads only the newest. A
small cache gives the others' heights and hashes.

**Measured** with `keyturn-lab bench aged`, 150 validators, on a 32-core machine that other work kept
at a load of 40 to 120, built without link-time optimisation. One run a row, in seconds.

| Blocks | Epoch | Changes | State loaded | Restart to vote | New node follows | Wiped node votes | It has checked all |
|---|---|---|---|---|---|---|---|
| 6 million | 7,200 | 57 | 0.2 | 0.9 | 2.1 | 0.8 | 12.5 |
| 3 million | 7,200 | 300 | 0.4 | 0.9 | 9.0 | 1.5 | 65 |
| 3.1 million | 1,000 | 3,000 | 0.1 | 1.0 | 45 | 0.9 | 80 |

The check runs at low priority, so those loads slowed it most. In the first row it took 3.3 µs of
processor time a header, all threads together, and the others' 99th-percentile wait went from 582 to
590 ms. Epochs are checked side by side only within one committee, which in the later rows lasts one
or two. Writing does not overlap with checking; that is the next thing to try.

The last row had two threads a node. Its new node also checked 750 early epochs, one by one, before it
skipped them; it now asks for no headers while handovers are coming. That run's load left a fifth of
its transfers unanswered, about as many as fell due while its own client followed the 3,000 handovers.
The load now starts at a checkpoint. Neither change was measured at that size.

The full 315 million blocks with 3,000 changes then ran with eight threads a node and the files in memory. A new node followed after 25 s, and
a wiped one had checked everything after 266 s, or 1.2 million headers a second. From the small runs, on a far busier machine and with no link-time
optimisation, 620 s had been expected.

**Forks.** Headers that do not fit prove nothing, since a sender can make up any. So the node asks that
peer for the open epoch under a certificate, three ways at once, and stops only on one that its newest
committee signed.

**What went wrong.**

- A hash path from a checkpoint to an anchor looked like proof that the anchor descends from it. It is
  not: a forged header can commit to true ancestors. An anchor now records its checkpoint.
- With only recent committees in memory, a lagging peer's answer failed to verify, and the peer was
  blamed, in 2 to 6% of the simulator's seeds. Keeping one more epoch's committees only made it rarer.
  A height before the schedule is now its own verdict, which blames nobody.
- A node at an epoch's last block skipped to where it already was. The empty gap never closed. The
  simulator found that, and then a second way there, when the background job had just closed the gap.
- Reopening a file to mend one frame took the damage for a torn tail, and cut off all that followed.
  A file is now reopened only if it has become shorter, and a frame that a later one replaces does not
  count as torn.
