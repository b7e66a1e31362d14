# Standbys that took over knew only dead addresses

**Found by** a tester of the known limits. Two standbys listed only the first nodes. The chain halted when both took over at once, and when one did after its signer's restart.

**Cause.** A standby has no keys, so it announces no address. And a signer kept the addresses for the next node only in memory.

**Fix.** A standby already tells its peers whose keys it lacks, and on which port it listens. A node now leaves those addresses with its signer too, and the next node dials them while that validator is missing. So whoever lists a node is found by that node's successor.
The signer stores the list in `addresses.json`. No message has changed: a validator's own address comes last in the list, and that is the one that earlier releases keep.

**Weighed and not taken.** Signed announcements of standbys would need new messages from the signer. The word of a guest is enough, since whoever answers must still prove its keys.

**Limits.** A standby behind address translation is seen at another address than it has. Strangers that were linked before it can take the few places for its validator. Listing it in `peers` covers both.

**Tests.** `standbys_that_take_over_together_find_each_other`, `the_addresses_that_a_node_has_left_are_there_for_the_signers_next_start`.

## Halts on a busy machine

The tester's script halted in 3 of 60 runs before release 0.5, and in none of 64 with release 0.4.1. That looked like a regression, and the logs were gone.

| Runs of the script | Before 0.5 | 0.4.1 | What the halts showed |
|---|---|---|---|
| As it is, on a busy machine | 0 of 200 | Not run | |
| Each node is frozen at random, the standbys for three quarters of the time | 17 of 72 | 20 of 72 | Both signers had the addresses. In all four that were tried, blocks went on once a first node was back |
| The standbys start just before the first nodes die | 2 of 2 | 2 of 2 | Both vote, and no block comes. A signer got the address only 0.6 to 1.0 s after the standby had its blocks |

So no regression shows. The second row is [a halt with no fix](../forgetting-votes.md#halts-that-have-no-fix): all active nodes died between their votes on a block and the standbys' fetch of it. A busy machine widens that gap.

The third is a gap in the fix above. A standby named its validator only while the missing key was its gravest trouble, so not while it caught up or its disk was slow. And its peer looked once a second.
A node with no keys now says so on each link at once, and the peer looks ten times a second. The address still reaches the signer only with the next renewal, within 0.2 s.

**Test.** `a_standby_is_noted_while_it_still_catches_up`.
