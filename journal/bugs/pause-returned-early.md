# `localnet pause` returned before the nodes were frozen

**Found by** reading the tests for races. None was seen to fail by it.

**Cause.** SIGSTOP goes to one thread, and the others run on until that one gets a core. Several tests pause a node's peers and at once expect that no read is confirmed.

**Fix.** `pause` waits until no thread of the node can run. A system without `/proc` behaves as before.

**Test.** `no_thread_of_a_node_still_waits_for_work_when_pause_returns`.

**Cost.** About 10 ms for each pause.
