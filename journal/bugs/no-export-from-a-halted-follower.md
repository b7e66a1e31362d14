# A follower that was started in a halt could not be exported

**Found by** a tester of operators' tools. 194854a has it too, and 0.2 does not.

**How it showed.** `export` and `audit` waited for the node to catch up, until they timed out. `status` said that it was behind, at the chain's last block.

**Cause.** Both went on only if the node said that the chain had halted. A follower sees too few validators to say so before it has caught up.

**Fix.** They also go on once a follower has known of no later block for 3 s, and warn that there may be later ones. `status` says that it is behind or the chain has halted.

**Weighed and dropped.** Having the follower report a halt. One that is only behind would raise that alert.

**Test.** `a_follower_that_was_started_in_a_halt_can_be_exported_and_audited`.
