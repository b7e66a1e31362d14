# A node in a crash loop kept the signer from its standby

**Found by** a tester of [the longer lease](bug-lease-ended-early.md), which caused it.

**How it showed.** The active node died half a second after each start, and was started again a second later. Its healthy standby never took over, and with slow links no block committed for 30 s.

**Cause.** A lease outlasts its connection by 2 s, but a new process in the same home got it at once. Each came before the last one's lease had run out.

**Fix.** That shortcut is closed while a standby that could take over is asking.

**Weighed and dropped.** Undoing the longer lease would have brought back a stale read, which is worse than a halt.

**Cost.** A quick restart of the active node hands the seat to the standby, as in earlier releases.

**Test.** `a_node_that_keeps_crashing_gives_way_to_a_standby_that_could_take_over`.
