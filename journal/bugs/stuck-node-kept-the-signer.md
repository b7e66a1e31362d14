# A node that could not vote kept the signer

**Found by** a tester of operators' tools. That an active node which is cut off from its peers keeps its signer was already known.

**How it showed.** A standby's only peer was down. At a plain restart of the active node the standby took the lease, could not vote, and kept it. The chain halted.
If its only peer was its own active node, one kill did the same.

**Cause.** A lease went to whoever asked first, and stayed with whoever went on asking. And peers tell addresses only to validators, so a standby knew no others.

**Fix.** Each request carries a claim. The node that is served says whether it is stuck, and a standby whether it hears a validator and is about as far as its peers. After 10 s of both, the lease moves.
That time doubles at each such move, and goes back once a node has voted at new heights. Only the guard prevents double votes, so no claim bears on safety.
The node that is served also leaves its learned addresses with the signer, which gives them to the next.
A later tester found a standby that had missed a rotation, and so lacked its key. That did not count as stuck, and now does in a stall (`a_stranded_standby_that_finds_its_key_missing_gives_the_signer_back`).

**Tests.** `a_stranded_standby_gives_the_signer_back_to_a_node_that_has_restarted`, `a_node_that_reaches_its_signer_but_no_peer_gives_way_to_its_standby`,
`a_standby_whose_only_peer_was_its_active_node_finds_the_others_when_it_takes_over`, `two_stuck_nodes_get_ever_longer_turns_until_one_has_voted`,
`a_power_cut_of_all_and_a_long_halt_need_no_operator_whichever_node_is_served`.

**Cost.** A node cannot tell a general halt from its own trouble. So in a halt the two take turns, and each restarts about eight times in the first hour. A node of an older release makes no claim: it never gives way while it asks, and unseats nobody.

**What lost.**
- To count only links to validators that vote. After a power cut nobody votes until this validator is back.
- To count the 10 s from the start of the stall. The lease would then move at the very moment that peers return.
- To tell addresses to guests. Anyone would learn every validator's, and each standby would take a guest's slot at each of them.
- A cap on the doubling. Two nodes that start more slowly than the cap would unseat each other for ever.
