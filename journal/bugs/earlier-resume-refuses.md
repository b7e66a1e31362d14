# The `resume` of earlier releases refused a node that was held back

**Found by** a tester of upgrades. It said: the node is not held back; it is "held back: …".

**Cause.** Those releases compare the whole sentence, which says that a third of the weight has lost its record. Nodes are now held back in other cases too, so the sentence had changed.

**Fix.** A node gives the old sentence whenever it is true: those that say that they are held back weigh a third or more. This release's `status` adds the warning of a fork.

**Weighed and dropped.** Giving it always. It would tell an operator to resume where waiting is safe. There the old command still refuses, and prints the new sentence.

**Test.** `two_of_four_with_empty_disks_are_held_back_until_an_operator_resumes_them`.
