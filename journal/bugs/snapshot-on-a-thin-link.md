# A snapshot never arrives on a thin link

**Found by** a tester of reported doubts. At 4 Mbit/s a new node took 121 MB in 240 s, and began a snapshot of 24 MB 16 times.

**Cause.** Sync saw an answer only once it was whole, so it could not tell a thin link from a silent peer. It repeated every request after at most 5 s, which filled the link with copies, and dropped all verified chunks after 6 s with no new one.
Bodies, headers, handovers and the backfill had the same fault, and a body that took 2 s also started a snapshot.

**Fix.** The mesh tells the executor while a peer's answer is arriving. Such a peer's requests get twice the time that the last answer of their kind took, and twice as much again whenever one of them runs out.
A snapshot or a body that is arriving has not stalled. All requests go through `fetch/peers.rs`, so this holds for every kind.

To wait for as long as bytes come would let a peer hold up a node by dripping them. So a request that runs out still goes to another peer, and one quick answer brings the patience back down.

**Result.** The tester's node takes 24 MB, once, and has caught up after 55 s.

**Cost.** Until the first answer has shown what the link takes, a few requests are still repeated. Below about 100 kbit/s the longest answers exceed the patience of five minutes, and come more than once.

**What failed.** With the same patience for the survey of snapshots, a few dripping peers doubled it without end, since no answer to a survey brings it down. A survey now waits for nobody.

**Tests.** Those in `crates/protocol/tests/sync/thin_links.rs`, and `a_long_response_is_told_of_while_it_arrives_and_a_batch_is_not`.
