# One burst all but stops the chain on slow links

**Found by** a tester of the core. On links of 5 Mbit/s, 3 s of 6,000 lattice transfers a second left gaps of about a minute between blocks, and nodes closed some 60 healthy links as silent.

**Cause.** A lane put up to its share of a block into one batch, whatever its links carried: 2.4 MB for each of six peers, or 23 s of such a link. Proposals and pings waited behind the batches. A late ping closed the link, and pulls filled it again.

**Fix.** The mesh tells the replica what waits in each link's queue, and `replica/outflow.rs` gives the lane a window. [A later fix](one-thin-link.md) replaced the first three of these rules.

- A tick leaves no more in the queues than the window. That starts at 1 MB for all copies together, and doubles with each tick that the links take whole.
- If a block is overdue while transfers are queued, the lane sends no more until it commits, and the window halves. The kernel's buffers hide what they hold, so only late blocks show how thin the links are.
- Only the queues of a third of the weight count, or of two thirds of a column. So peers that read slowly cannot hold a lane back.
- Transfers are passed to a peer only while its link has room, and not at all while the window is narrowed. A pull gets no answer over a link that has been backed up for a block time.
- Pings and pongs overtake transfers, and a link whose long messages are moving is not silent.

**Result.** In the tester's run the longest gap is 7 s, and no link closes. The burst drains at about 140 transfers a second, of the 180 that the links could carry, in blocks that come every 2 s. Then the pace is two blocks a second again.

**Cost.** On idle links a large burst needs a few ticks to reach a lane's full share. Admission still takes the whole burst, so on such links clients hear `undecided` after 30 s and send again.

**What failed.** Dropping abandoned copies from the lanes left a gap of 57 s. Excusing only a late pong did not keep a slow link open: a peer that only receives says nothing, so its sender closed the link after 5 s.

**Tests.** `on_thin_links_a_burst_does_not_stop_the_commits`, `a_slow_link_stays_open_while_a_ping_waits_behind_transfers`, and those in `outflow.rs`.
