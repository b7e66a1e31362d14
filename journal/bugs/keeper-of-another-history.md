# A keeper of another history vouched for this one

**Found by** a tester who followed a lead from reading the code.

**How it showed.** A validator was restored and resumed without blocks that its keeper had, and each history then changed its committee, so neither node stopped. The validator pruned new payments on the keeper's word, and no node had them.

**Cause.** A promise named heights and no block.

**Fix.** It counts only once the keeper has [shown the seal](../keepers-word.md) of its last epoch, and that is of the node's own block.

**Test.** `a_keeper_of_another_history_lets_nobody_prune`.
