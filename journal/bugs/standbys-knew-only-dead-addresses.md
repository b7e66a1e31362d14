# Standbys that took over knew only dead addresses

**Found by** a tester of the known limits. Two standbys listed only the first nodes. The chain halted when both took over at once, and when one did after its signer's restart.

**Cause.** A standby has no keys, so it announces no address. And a signer kept the addresses for the next node only in memory.

**Fix.** A standby already tells its peers whose keys it lacks, and on which port it listens. A node now leaves those addresses with its signer too, and the next node dials them while that validator is missing. So whoever lists a node is found by that node's successor.
The signer stores the list in `addresses.json`. No message has changed: a validator's own address comes last in the list, and that is the one that earlier releases keep.

**Weighed and not taken.** Signed announcements of standbys would need new messages from the signer. The word of a guest is enough, since whoever answers must still prove its keys.

**Limits.** A standby behind address translation is seen at another address than it has. Strangers that were linked before it can take the few places for its validator. Listing it in `peers` covers both.

**Tests.** `standbys_that_take_over_together_find_each_other`, `the_addresses_that_a_node_has_left_are_there_for_the_signers_next_start`.
