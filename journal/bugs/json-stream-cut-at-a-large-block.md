# The JSON stream could not pass a very large block

**Found by** a tester of the core. At a block of 60 MiB, a health probe cut off every reader of the stream.

**Cause.** The block's line is one piece of twice that size, which is over the bound on held bytes until its last byte is written. Any other request then closed the connection that held most.
Reading the code showed a sibling: a connection counted as idle while one answer was being written, so a reader that needed over 60 s for a block was cut off too.

**Fix.** The longest answer counts for at most half of the bound. Of two connections that hold as much, the newer is closed. Every answer is handed to the server in pieces of 256 KiB, and each counts as activity.

**Tests.** `one_answer_above_the_bound_is_sent_beside_others_and_a_second_is_not`, and `a_slow_reader_gets_a_long_answer_whole_and_holds_it_until_the_end`. On real processes, five of five readers then got a line of 134 MiB.

**Cost.** A node can hold one long answer beyond its bound for as long as that is being read. Readers of two different such blocks still go one after the other.

**What lost.** Counting only the piece that is being written. A stalled reader would then have held a whole block uncounted.
