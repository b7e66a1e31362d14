# Operators' commands went by an old schedule

**Found by** a tester of operators' tools, by reading. Through a node that was cut off, `approve` and `cancel` said "nothing more to do", though the step might since have been undone. `key register` had the same fault.
And `propose` proposed again if the answer to its first attempt was lost, and that proposal had closed meanwhile.

**Cause.** A node gives its schedule unconfirmed, so that operators have it in a halt. `propose` looked for its attempts only among live proposals.

**Fix.** Before a command calls a step needless, it has the node confirm its height, and reads the schedule again. `propose` also looks among the closed proposals, and fails with the ending unless that was an activation.

**Weighed and dropped.** Sending the step again in any case. That uses a sequence number, for which the node's own reports compete.

**Cost.** In a halt, a repeated step waits until its timeout. Beside validators of earlier releases it waits for a block.

**Tests.** `a_node_that_is_cut_off_does_not_make_a_step_needless`, `a_proposal_that_was_cancelled_while_its_answer_was_lost_is_not_made_again`.
