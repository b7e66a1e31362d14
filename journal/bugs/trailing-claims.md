# A validator that trailed the chain lost its claims

**Found by** the timelines of 44 validators that returned together, on 150 machines of one core at 3,000 lattice payments a second. From reaching the tip to voting they took 2 to 36 blocks, and 5 at the median.
The two slowest had held every batch of a block 12 and 30 blocks before they got their seats. In [the national run](../national-run.md), one reached the tip ten times before its claim applied.

**Cause.** A claim went only in its node's own lane, and a node that returns trails the chain by a few blocks. Peers drop a batch that is more than two heights old, and the lane vouches for a younger one to leaders whose turns are over.
The logs do not show which of the two lost each claim.

**Fix.** A node that does not vote yet also hands each claim to one live peer, as a follower does with all that it is given. It takes another peer each time, so a liar costs three blocks. It was not measured on machines.

**Left.** The claim still waits until the node is within four blocks of the tip, and loading and catching up took 2.6 to 4 s for three of those nodes.

**Test.** `a_validator_that_trails_the_chain_by_three_blocks_gets_its_seat_by_its_claim`.
