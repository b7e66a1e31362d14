# A follower falls behind under its own clients' load

**Found by** a tester of the core. Sent 1,000 lattice transfers a second, a follower with one peer fell 13 blocks behind, and refused 70% of other clients' reads. With two validators and blocks of 64 MiB, its peer also closed the link for a message that was too long.

**Cause.** Its forwards and its sync requests share one queue, which the peer reads at a guest's rate. Admission takes more than that rate carries, and offers copies again while the first are still queued.

**Open.** No fix has been tried. An idea: pace and size forwards by a guest's allowance, and let requests overtake them.

**Test,** expected to fail: `follower-chokes-on-its-own-clients` in `known_issues/`.
