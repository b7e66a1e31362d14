# In a halt, one liar chooses the balance that a client shows

**Found by** a tester of the fixes for answers. With the chain halted at height 46, a client named two honest nodes and one that replayed height 5. It showed the balance of height 5 as current.

**Cause.** Since [the barrier](../read-barrier.md), honest nodes give no state in a halt, so the liar's was the only one. For an old block the client asked only that same node whether it was ready,
because its own clock may be wrong.

**Fix.** An old block is not current if a node that said `stalled` has a later one. That node's height is unproved, but it can only cause a refusal, and only of a block that is old by the client's clock.
Refusing whenever any node says `stalled` would let one node that is cut off stop a client whose clock is fast.

**Test.** `beside_a_stalled_node_with_later_blocks_no_node_passes_an_old_state_off_as_the_present_one`.

The Python client had the same fault, and has the same rule: `test_in_a_halt_no_liar_gives_a_block_below_the_stalled_nodes`.
