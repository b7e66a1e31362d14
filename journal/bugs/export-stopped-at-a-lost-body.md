# An export stopped at a lost body

**Found by** the tester of the fixes to history.

**How it showed.** With one body lost on a node, every export left out the 96 intact ones after it in the epoch.

**Cause.** The first height that the node lacked ended the epoch, which spares a request for each pruned block.

**Fix.** An export passes over what the node lacks. It gives an epoch up only if the node has neither the first height that is wanted, nor the next, nor the last.

**Test.** `an_export_passes_over_a_body_that_the_node_has_lost`.

**Cost.** Two more requests for each pruned epoch.
