# What the fixes of 0.4.1 cost

[The record of 0.4](figures-of-0.4.md#release-041-against-040) has the figures, of b513aded against 9a6fdcbf. The builds ran in turn, once, with no run left out.

The guess was that the extra checks would cost rate, and they did not. The node held one more step of the climb, which is 15%. That gain is not traced, so it only shows that the node is no slower.
The gateway's peak memory rose by 35 to 48%, which nobody expected, and which is not traced either. Its processor time for a payment was 2 to 12% higher by the medians, but the ranges overlap at every rate.
Its top step, with the other traffic, is near a new network's limit of 40,000 lasting payments a second.

The runs had no signers, no pacs.008 messages, no dated accounts and no regions. So they do not show the extra syncs, the blocks that claims take, or the index of dated references. Each bug's entry has those costs.
