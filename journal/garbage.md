# A validator that sends garbage

**Problem.** Bounding what a node verifies stopped the halts, but was one faulty validator now harmless? The timed simulator's `spam`
scenario gives one a free core and a 10 Gbit/s link. At each height it sends every peer the longest batch and forward that are taken,
a draft that names that batch once or 104 times, and a second batch just short enough to get into a block.

With four validators a lane's longest batch is 8 MB. Little of it was verified, but reading it took half of each core and a fifth of the
link, and honest votes queued behind it.

| p99 in ms; blocks a second | Calm | Forged transfers | Forged control messages | Its own idle ones |
|---|---|---|---|---|
| 4 validators, checks bounded, 10 s | 808; 2.0 | 7,308; 1.6 | 8,395; 1.6 | 2,852; 1.6 |
| 4, and throttled, 20 s | | 837; 2.0 | 1,261; 1.95 | 985; 2.0 |
| 50, checks bounded, 10 s | 850; 2.0 | 1,159; 2.0 | 914; 2.0 | 881; 2.0 |
| 50, and throttled, 20 s | | 990; 2.0 | 887; 2.0 | 856; 2.0 |

These are predictions at 3,000 transfers a second, one run each. What is left in the throttled rows is the first flood, which must be
read before it can be judged. It can come again each time the throttle lapses.

**Choice.** A validator whose own batch or forwards prove to be garbage is read at 1 MiB/s for ten minutes.

- *Only a batch that its lane sent counts.* Batches are unsigned, so a leader could otherwise have every honest lane throttled.
- *Throttle, and do not disconnect.* A peer that is cut off dials again at once. And transfers that were queued when their account changed
  its keys look forged, so an honest lane can be hit. At 1 MiB/s it still votes in time, and carries about 6,000 transfers a second.
- *Repeats do not count.* After a halt, honest lanes are full of what clients have resent.

**Not covered.** A client can bring that about on purpose, with 16 transfers that wait in a lane while its keys change. Excusing accounts
that have lately changed keys would let a faulty lane forge from its own. Telling the two apart needs the old keys, which no state keeps.

Bytes that are dropped unjudged, such as expired transfers or batches for old heights, are bounded only by a link's usual
64 MiB/s. Tying each link's rate to what its lane gets into blocks would cover every kind. It was not built, since it must let a lane's
load double from block to block and exempt sync. Valid transfers that a faulty validator makes itself are load like any client's.
