# One caller could make a gateway take 19 GB

**Found by** the gateway's version of the node's test of every route, on its first run. 3,000 atomic bulks on one connection, whose references had a slash and small letters, took 19,363 MiB.

**Cause.** The server counts requests and answers as they are on the wire. Each member of a bulk began its own read of the log, and each read took about 25 KB while it waited for its turn.
By reading, three more routes had no bound on what they made of a request: parsed messages, lists of incoming payments, and statements whose caller had left.

**Fix.** A bulk makes one read, within the limit on reads, and a waiting read takes no memory. Four messages are parsed at a time, and 20,000 transactions may be open. Sixteen lists are read at a time. A statement keeps its place until it is written.

**Cost.** A third message of 10,000 transactions gets 429 while two are open. Before, the fourth got it, after some of its transactions had been sent.

**Test.** `no_route_lets_a_caller_that_reads_nothing_take_memory_or_shut_others_out`. Its peak is now 1,177 MiB.
