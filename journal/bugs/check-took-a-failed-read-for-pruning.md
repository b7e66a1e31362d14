# The fault check took a failed read for pruning

**Found by** a run of the check from version 6, with seed 4102, on hosts whose disks can fail. Rule 53 said that a node had pruned block 1473 before its store had it.

**Cause.** The rule was wrong. The driver had just failed that node's disk, and a client's read of that body got an error. In the moment before it exited, the node rightly showed the body as a gap, and its bodies as starting above it.
The rule took any such rise for pruning. After its restart the node had every body.

**Fix.** A rise is excused only while the timeline has that node's disk failed, and only if the same status names the body just below as a gap. Every `archived` is still judged.

**Test.** `test_only_a_gap_on_a_failed_disk_is_no_pruning`. The record of that run failed before, and passes now.
