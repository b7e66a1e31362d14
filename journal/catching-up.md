# Catching up is a pipeline

**Problem.** At 150,000 payments a second on 150 machines, 24 of a wave's 44 validators of release 0.4.1 did not vote within 36 s of their start. On one machine, such a node's executor had no body for most of the time.
It kept three bodies under way, and asked for each piece of 2 MiB only when the last had come. One thread then decoded, hashed, settled and wrote each body in turn.

## The limit

A payment in a bulk takes 134 bytes of a body. A validator that has missed 40 s at 200,000 a second needs 1,070 MB, and the chain adds 27 MB a second. These are calculated, for the bodies alone.

| Stage | Rate | Seconds to the tip |
|---|---|---|
| A link of 1 Gbit/s | 118 MB/s | 11.8 |
| The same, packed to 0.45 | 260 MB/s | 4.6 |
| A disk that writes 250 MB/s | 250 MB/s | 4.8 |
| Four cores, at the 3 µs a payment that a profile showed for all threads | 1.3 million a second | 7.3 |
| Settling, at the best rate that was measured | 700,000 a second | 16 |

**Settling now binds, and a wave's 14 s are not reached yet.** The start's own load comes on top, with [a window of references](recent-references.md) and the bodies since its last snapshot.

## The changes

| Change | Why |
|---|---|
| **Wider.** Up to 256 MiB of bodies come at once, with four pieces asked ahead at each peer | A new connection at 80 ms needs about a second for a long body |
| **Pipeline.** The verifier decodes and hashes 64 MiB ahead, and a body is written while it is settled | With one core the executor still does it, since nothing could overlap |
| The blocks after a peer's snapshot are redone, and a start redoes for as long as it gains on the chain | Redoing hashes the accounts' tree once. Its gain by itself was not measured |
| A snapshot must save its own bytes and 200 MB more | The old rule counted the blocks up to the tip, and not up to the snapshot, so it left a replay for a second snapshot. The new one needs no memory of its choice |
| **Packed.** A peer of the new dialect sends pieces in LZ4 | Bodies of bulks among 20,000 accounts shrank to 0.45. More accounts repeat less |
| Bulk requests go to the peer that should finish first, where a far one counts as twelve round trips slower | It spares [the lines between regions](serving-history.md) |
| A validator that waits for its state asks for no batches | They took the load's share of its link during a snapshot |

## What they gain

`keyturn-lab bench rejoin --bulk 256 --dated --workers 4 --round-trip-ms 80 --mtu 60000 --protocol-version 6 --hybrid --warm-seconds 2`, with `--first-keyturn` for each build. Four validators and the load had eight cores of an AMD EPYC.
In every run 20,000 accounts paid, and in the last three rows the returning validator was kept to four of those cores and the rest to the others.
Builds kept its other cores and its disk busy, and at times these eight too, so **only large differences count**. Each cell is one run: the seconds until the validator votes, and the megabytes that it received. A star marks a run that is known to have taken a snapshot.

| Payments a second; down for; accounts | 0.4.1 | Wider | And the pipeline | And packed |
|---|---|---|---|---|
| 150,000; 15 s; 20,000 | 12.6; 414 | 9.0; 376 | | |
| 150,000; 30 s; 20,000 | 14.4; 530 | 9.0; 471 | | |
| 150,000; 15 s; a million, on full cores | | | 19.6; 484 | 7.7; 209 |
| 60,000; 30 s; a million | | | | 5.5; 141 |
| 80,000; 30 s; a million | 29.0*; 619 | 8.3*; 462 | 7.3; 395 | |
| The same, on cores that other work filled | 13.4*; 452 | | | 14.4; 232 |

The last two runs differ in their way: 0.4.1 took a snapshot of a small state, and still had the bodies to fetch. The packed run had 70 of its 82 bodies after 7 s, and settled only 360,000 payments a second, at half the speed of the run at 60,000.
So with a small state and slow cores, the choice by bytes may be the slower one.

## What was not chosen

| Option | Why not |
|---|---|
| Zstandard at level 1 | On the same 20 MB it left 0.34 where LZ4 left 0.44, at 555 MB/s against 1,230. The link no longer binds with either, and `lz4_flex` reads a peer's bytes with no unsafe code |
| The pieces of one body from several peers | No piece can be checked alone, so nobody could be blamed for a wrong body |
| A body's length in its first piece | Release 0.4.1 cannot send it. Asking for the usual number of pieces costs a few empty answers |

**A wrong guess** was that packing could try every body. The timed simulator's lattice signatures are filler, which packs, so two stories on thin links beat the least time that their links allow. A body that is mostly signatures is now left as it is, which spares real servers the try too.

## What is left

[Where a return's seconds go](returning.md) has the runs on 150 machines, and what followed from them.
