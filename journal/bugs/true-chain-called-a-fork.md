# A true chain was reported as a fork

Testers found two ways, both with honest nodes.

After a node had answered "busy", `light` checked it alone, and compared its tip's committee with the newest that the client knew. A later committee differed, and so counted as a rival. Committees are now compared only where the
client knows its own, and the node is then asked again.

Two commands started together on a new machine, one with a checkpoint. The other stored an older committee as the anchor, which the first could not place. It now asks for a hash path from that block, as it does for an anchor that is there at its start.

Tests: `a_busy_node_with_a_newer_committee_is_no_fork`, `an_older_anchor_that_another_run_stores_meanwhile_is_no_fork`. Neither costs anything in the usual case.
