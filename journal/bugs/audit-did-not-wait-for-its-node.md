# An audit called history missing that its node was still fetching

**Found by** the fault check, whose wait for signatures then hid it, and a tester who ran the known issues on real nodes.

**How it showed.** A validator that had caught up voted and was ready, and its audit failed with `missing` for 12 s. An audit also failed if its own read had made the node find a damaged body, which the node mended a moment later.
At 3,000 lattice payments a second, the signatures took ten times as long to come as the node had been away, where the manual says four.

**Cause.** An audit took the node's first answer as final, and read its `history_gaps` only once, at the start. And the fetch was held to 512 KiB a block, whatever the load.

**Fix.** If a body, its signatures, a certificate or the genesis accounts are lacking, the audit reads the node's gaps. It waits while they cover that height and shrink, and then asks once more. It waits for a gap in the headers too.
The fetch takes a quarter of a body in each block, between 512 KiB and 1.5 MiB. The fault check audits at once again.

**Tests.** `an_audit_waits_while_a_node_mends_what_that_audit_has_found_damaged`, `an_audit_says_that_a_node_awaits_signatures_and_passes_once_the_peer_with_them_is_back`, `signatures_keep_up_with_a_quarter_of_the_load_up_to_a_bound_and_come_faster_once_those_are_empty`.

**Cost.** An audit of a node with a lasting gap fails a minute later. A validator that has returned takes up to 3 MB a second from its peers, in place of one.
