# A follower falls behind under its own clients' load

**Found by** a tester of the core. Sent 1,000 lattice transfers a second, a follower with one peer fell 13 blocks behind, and refused 70% of other clients' reads. With two validators and blocks of 64 MiB, its peer also closed the link for a message that was too long.

**Cause.** A peer reads a guest at 4 MiB/s, and counts 16 KiB more for each message. The follower sent beyond that, in many short messages or a few huge ones, and its requests for blocks waited behind them. After three blocks it queued copies of what had not left yet.

**Fix.** A node with no lane passes each peer three quarters of a guest's rate, as the peer counts it, in messages of about 256 KiB at most. Requests overtake transfers. What still waits, or has only just left, is not queued again, and its peer is not blamed for it.

**Result.** In the tester's run the follower stays within one block and refuses no read, and all 30,060 transfers settle. The link stays open with blocks of 64 MiB.

**Cost.** A follower passes at most 3 MiB/s to each peer, also to one that names it in `peers` and would read more.

**Tests.** Those in `crates/protocol/tests/sync/passing.rs`, `what_has_only_just_been_passed_is_not_lost`, and `a_request_overtakes_transfers_and_the_sender_can_tell_what_waits`.
