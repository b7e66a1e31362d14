# Results of release 0.4.0 counted on any network

**Found by** the author of [the column `network`](results-kept-another-networks-rows.md), as what that fix left. A rehearsal's results called a row settled on the real network, if the nodes there had pruned the statement.

**Cause.** Those files name no network.

**Fix.** Such a row is kept only if the verified block at its height has its time, to the millisecond. Any other becomes `unknown`.
It keeps its id and its height, since those may be all that is left of a pruned payment. Dropping all such rows was simpler, and would have lost them.

**Cost.** The run reads one header for each height in such a file.

**Tests.** `results_that_name_no_network_keep_no_outcome_of_another`, `results_that_name_no_network_are_kept_where_their_blocks_have_their_times`.
