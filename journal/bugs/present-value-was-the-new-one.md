# The page gave a proposal's new value as the present one

**Found by** a tester of the page.

**Cause.** After the last block before an activation, the state already has the new committee while the proposal is still pending. "At present" was read from that state.

**Fix.** For that one block the view gives no present value.

**Test.** `the_present_value_is_never_the_proposed_one`.

**What is left.** The same tester saw that those who declined are no longer named once the change is postponed. Their answers go with the candidate, and keeping them would change the state's bytes. Since 0.5.0 each node notes the declines in the blocks that it commits, in a file of its home, and the page names them.
