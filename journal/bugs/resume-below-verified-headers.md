# Resumed nodes certified another block below headers that they had verified

A tester of consensus showed it on real processes.

**How it showed.** Three of four validators were restored, and fetched headers from the fourth faster than bodies. `status` printed the lower block as their last, and `resume` passed. They certified a second block, and stopped for the conflict.

**Cause.** `resume`, `status` and the voting rules all went by the executed height. Only the commit was held against the stored header.

**Fix.** The executor tells the core the block of any stored header at the open height, and the core then proposes, prepares and commits no other. It may still help to decide that same block again. `resume` and the node both refuse while the headers are ahead, and `status` says why.

**The way on.** A tester of history had found that a restore with one lost body left headers that no step of the manual could get past. The refusal would have made that permanent. `node --give-up-above` now ends the chain at a certified block, and keeps all that it takes out.
A failed `restore` could have done that by itself. It does not, since a peer or a second archive may still bring the body, and giving up committed blocks is the operators' decision.

A tester of forks found that the first version left the signing record, whose old certificates halted the new chain at the old tip. A record with later votes is now set aside too.

**Cost.** A chain can end only at a block with its own certificate. A node that has synced whole epochs may so have to give up the start of an epoch whose bodies it holds.

**Tests.** `nodes_that_are_resumed_below_a_verified_header_sign_no_other_block_there`, `nodes_are_resumed_below_their_headers_only_once_those_are_given_up`, `a_handover_is_given_up_with_its_block`.
