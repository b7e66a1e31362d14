# A follower never caught up with very large blocks

**Found by** a tester who recorded clients' requests. Under 19 MB/s in blocks of 57 MB, a follower that had been down for 10 s fell ever further behind. With small blocks it caught up.

**Cause.** A body travels in pieces of 2 MiB, and the server read and checked all of it for each piece. It billed a guest four times that work. And since such a body filled the room for
waiting ones, it was fetched alone, from one peer, which gives a guest 12.5 MB/s.

**Fix.** Only the first piece has the whole body read, which finds any damage. Later pieces read just their bytes. A node fetches the next body from each of up to four peers,
until 256 MiB wait.

**What failed.** That alone left the follower 6 blocks behind on busy cores. A trace of the requests showed that one late piece had another peer begin the body, and that the peer with the lower
number then went on, though the other had sent half of it. Now the one further on does.

**Result, and what is open.** At a load average of about 50 on 32 cores the follower caught up in under 30 s, and a piece took about 1 ms to serve. At 80 to 120 it did not, in any of five runs.
The serving thread has a low priority, and then took up to 0.6 s for a piece and 5 s for a first one. Leaving its waits for a core out of a guest's bill did not help, and was dropped.

A validator that the quorum needs is only slowed, since the chain waits for it and its backlog stops growing. With real processes, one had missed 100 MB, and its two peers shared one core with eight busy loops.
The halt ended 8.9 s after its start, against 5.5 s with all threads at one priority and 5.8 s with no loops, in one run each.
The priority stays low, since anyone may link as a guest and ask, and would otherwise take a busy core from consensus. `known_limit_serving_history_gets_its_share_of_a_busy_core` shows the priority, and not the lag.

**Weighed and dropped.** Keeping the last body served in memory. Two askers would push out each other's.

**Cost.** Up to 256 MiB more while a node catches up. Damage that arises between two pieces is found by the asker, which then avoids that peer for a minute.

**Tests.** `a_long_body_is_not_read_whole_for_each_of_its_pieces`, `of_two_peers_that_began_a_body_the_one_further_on_is_asked_for_the_rest`
and `long_bodies_come_from_several_peers_at_once_within_a_bound_on_memory`.
