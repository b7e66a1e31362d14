# One node that dripped handovers stopped a command

**Found by** a tester of the fixes for clients. Beside three honest nodes, one gave a true handover every 4 s, and commands timed out. Python had the same fault, with any long read.

**Cause.** Any page counted as progress, and progress kept the other nodes out.

**Fix.** Progress no longer keeps a turn. In Rust another node is tried after 5 s, a third 15 s later, and so on up to every 90 s. Each fetches one page, and then pauses unless it is over twice as fast as the older download.
Python asks one node at a time, so it ends an attempt that has lasted twice its patience, and gives the next twice as long. It keeps the handovers that it has verified.

Counting a short page as a bad answer was the first idea. But a node can drip full pages too.

**Tests.** `a_node_that_gives_true_handovers_slowly_is_overtaken`, in Rust and in Python, and those of `downloads.rs`.

**Cost.** A long download fetches one page twice for each other node. In Python, with several nodes named, a long read whose parts cannot be kept starts again a few times, and takes up to about three times as long.

At first the slow node could take the next turn itself. A node now gets no second turn while its first gets on.
