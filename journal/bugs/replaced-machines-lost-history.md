# Replacing machines in turn lost old blocks

**Found by** a tester of the core.

**How it showed.** Four validators were replaced as the guide said, each once the last one voted. No node then had the early bodies.

**Cause.** A node votes before it has fetched its history. Only `/v1/status` told of that, and neither `keyturn status` nor the guide.

**Fix.** The command prints each gap, and the guide says to keep the old disk until there is none.
A node cannot keep its operator from wiping another machine. Holding its vote back until it has five years of blocks would cost the chain that vote for days.

**Test.** `the_status_of_a_node_that_votes_tells_what_history_it_lacks`.
