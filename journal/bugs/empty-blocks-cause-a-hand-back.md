# Liars that lead empty blocks make an honest node hand payments back

**Found by** the simulator's trial of P7. It is open.

**Cause.** A node takes five blocks without its transfers for a sign that nobody hears it. It answers `undecided`, and refuses new ones for ten blocks. Five liars in a row look just the same.

**What has helped.** [Copies through peers](lane-that-blocks-miss.md) and [a new wait after a halt](backlog-handed-back-after-a-halt.md) removed two other causes of a hand-back. In 400 seeds, two still had one, and no payment waited over five honest blocks.
A run on busy cores once had six of 14,985 payments wait 13 to 24 blocks. That fits a hand-back and its pause, but its record is gone, and no run has shown it since.

| Option, on paper | Why not |
|---|---|
| Wait for blocks from a third of the weight | A node that really is unheard must say so within 5 s |
| Keep offering what was handed back, and end the pause once a block has it | Its client has by then sent it to another node, so the block would end the pause of a node that is still unheard |

**Test.** `known_limit_a_node_keeps_a_payment_while_liars_lead_empty_blocks`.
