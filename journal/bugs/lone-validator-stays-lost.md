# A lone validator's record stayed lost for good

**Found by** a tester of operators' tools.

**How it showed.** A network of one was moved to another disk and resumed. At every later restart it was held back again.

**Cause.** Rule R7 took the height that ends the mark only from peers' answers.

**Fix.** A validator that is a quorum by itself counts from the height at which its operator resumed it.

**Test.** `a_lone_validator_that_was_resumed_loses_its_mark_and_later_restarts_by_itself`.
