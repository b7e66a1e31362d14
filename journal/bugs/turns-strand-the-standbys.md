# In a long halt, all validators move to standbys that do not know each other

**Found by** a tester of the fixes for the signer. A halt lasted 12 s longer with every process up, and then ended by itself. Release 194854a went on after 0.5 s.

**Cause.** A node that is stuck gives its signer to its standby, also when the whole chain is stuck. Each standby named only the first nodes as peers.
Those still ran, but with no keys they were guests, and addresses went only from validator to validator.

**Fix.** A validator also tells its address to a guest that its operator has listed in `peers`, and asks one such guest for the addresses that it lacks.
An announcement is signed, so the guest can only withhold it. A validator that listens on all interfaces takes its address from such a link too, which the first fix had missed. A guest that merely calls in still learns nothing.

**Tests.** `validators_find_each_other_through_a_keyless_node_that_they_list`, `a_guest_that_is_not_listed_is_told_no_address`.
In the tester's run on real processes all four standbys still took over, and blocks came 2.0 s after the signers were back.

**Cost.** While a validator is missing, one more request a second, and only on a node that lists a guest. Validators that all move at once still need a running node that they both list.

**What lost.** To give way only to a standby that has links which the active node lacks. A standby has few links before it takes over, so a node that is partly cut off could keep the signer for ever.
And leases that run out in a halt move validators to their standbys too.

**A later halt was a fault of the set-up.** Another tester killed all nodes and signers of three validators, some of them of release 194854a. The standbys took over, and never linked: a signer's restart forgets the addresses, and they named only the first nodes.
With this release alone, in one run each, the chain stayed halted for the 35 s of the run if the first nodes stayed down. It went on if those came back, or if the standbys named each other.
No rule can link nodes that know no running address, so the manual now says to list the other standbys.
