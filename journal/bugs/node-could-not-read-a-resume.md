# A node could not read root's request to resume

**Found by** the tester of the release, just after requests had been made to lapse with their command.

**How it showed.** Root ran `resume` with a umask of 077, for a node of another user. It timed out, and the node logged nothing.

**Cause.** The node now opens the request's file to see its lock. Before, it only removed it.

**Fix.** The command makes that file readable. It holds nothing.

**Test.** `a_request_to_resume_can_be_read_by_a_node_of_another_user`.
