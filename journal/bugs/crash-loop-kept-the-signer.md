# A node in a crash loop kept the signer from its standby

**Found by** a tester of [the longer lease](lease-ended-early.md), which caused it.

**How it showed.** The active node died half a second after each start, and was started again a second later. Its healthy standby never took over, and with slow links no block committed for 30 s.

**Cause.** A lease outlasts its connection by 2 s, but a new process in the same home got it at once. Each came before the last one's lease had run out.

**Fix.** A free lease goes to the process that has asked longest and could take over. It loses its place after a second of silence.

**What failed.** At first I closed only the shortcut. A second tester let the node live for 1.5 s, so that it became a standby itself and won the race for the lease. Takeovers took up to 16 s. A third found that a standby of an earlier release, which makes no claim, gets no place in line.
I gave it one, and undid that: a fourth showed that an ordinary restart then hands the signer to such a standby even if it is cut off, and it never gives way.
That limit went with the signer's first protocol: every standby now makes claims.

**Weighed and dropped.** Undoing the longer lease would have brought back a stale read, which is worse than a halt.

**Cost.** A quick restart of the active node hands the seat to the standby, as in earlier releases.

**Tests.** `a_node_that_keeps_crashing_gives_way_to_a_standby_that_could_take_over` and `a_lease_that_has_run_out_goes_to_the_node_that_has_asked_longest`.
