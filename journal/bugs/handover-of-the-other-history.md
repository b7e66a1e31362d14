# In an archive with two histories, the chosen one failed on the other's handover

**Found by** a tester of operators' tools, in one of twelve random forks. Release 0.4.0 has it too. The audit called a whole history `bad`, and `restore` failed though it had taken every block.

**Cause.** Choosing a history left out the other's headers, but not its handovers. A reader tells two handovers apart by its own block before them, and a history that ends within that epoch has none.

**Fix.** The choice also leaves out each handover after a block that it has left out, beyond the chosen history's end in that epoch.

**Cost.** None.

**Test.** `a_history_that_ends_within_an_epoch_gets_no_handover_of_the_other_at_its_end`.
